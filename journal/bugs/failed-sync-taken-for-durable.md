# What a failed sync left in the cache was taken for durable

**Found by** an independent test of what the code assumes of its platform.

**How it showed.** A thin volume ran out, so syncs failed. The origins were restarted with room, took 200 more writes, and after a reboot all exited with `saved writes are missing`.

**Cause.** Linux marks pages clean when their write fails, and reports it once. A running origin wrote the frame again. A starting one synced, which had nothing to write, read the frame from the cache and built on it.
The ballot, a growing log file and a table's chunks were reopened in the same way.

**Fix.** Whatever may be in that state is written again before it counts.

- Every start writes the ballot before it acknowledges anything, and that first rewrites the newer slot and the last frame.
- A log file that was still growing is rewritten before it is closed. Until then no sync of the log succeeds.
- Chunks are rewritten as they are read back, unless `NAME.durable` says that they were all synced.

**Tried and dropped.** Rewriting while the journal opens, and failing there, was rejected on reading: a member whose disk takes no write would not answer its peers, and they could not start.
Rewriting all chunks at every start would cost gigabytes, hence the mark.

**Test.** The simulated disk can now fail a sync as Linux does. `JournalTest.whatIsReadBackAfterAFailedSync…` and `aBallotWhoseSyncFailed…`, `RaftDriverTest.whatIsSavedAfterAFailedSync…`,
`SegmentsTest.whatIsReadBackAfterAFailedSync…` and `DiskTest.chunksWhoseSyncFailed…`. With the fix taken out, each fails.
The case that showed it, on real processes, failed before the fix and holds with it.

**Cost.** Up to three more syncs and one rewrite of the growing log files at an origin's start. Each node rewrites its tables once, as it first reads those of release 0.2.0.
