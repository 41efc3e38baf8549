# The links of a chain of deltas were served unverified

**Found by.** Reading the manual's own table of checks.

**How it showed.** A delta to a retired version was checked by its chunks' hashes alone, so one that was laid over a wrong table was served.

**Cause.** The origins state digests only for versions in service.

**Fix.** A link is compared with its manifest's digest at the delta's own position. A restarting host pauses the log there. A serving host cannot, so it takes the snapshot unless the log is idle.

**Test.** `AdmissionStoriesTest.aLinkOverAWrongTable…` and `.aRestartChecksEachLink…`.

**Cost.** A running host that missed two versions downloads a snapshot. A restarted one still chains.
