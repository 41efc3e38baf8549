# Later changes hid an hourly build's deletions

- **Found by** an independent test of the fixes to builds.
- **How it showed:** A deleted row that was then incremented got the nightly job's tags.
- **Cause:** The versions were compared after the log and expiry had acted on them.
- **Fix:** Each hourly build's delta is replayed and compared at its own position. The old comparison is left only where a delta is not kept.
- **Test:** `LineageTest.laterChangesDoNotHideWhatTheHourlyBuildDidAndASecondRunIsRefused`.
