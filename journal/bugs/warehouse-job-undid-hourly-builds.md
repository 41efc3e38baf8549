# A job that stamps by offsets undid hourly builds

- **Found by** an independent test of the fixes to builds.
- **How it showed:** The hourly build's new row was gone, and its deleted row was back. With a cut, a deleted row got the nightly job's tags if it was written before the hourly publish, or if that build had no delta.
- **Cause:** What an hourly build had done was worked out from its delta and the version that the cut held. Offsets hold no version, and a delta shows a row that was made anew as merely changed.
- **Fix:** Each build of changed rows stores its `Edits`, which last as long as the log at their position. `Lineage` keeps those that the offsets have not passed, and refuses by name if one has no record, as after release 0.4.0.
- **Test:** `ExpiringBuildsTest.aStampOfOnlyOffsetsUndoesNoHourlyBuild` and `LineageTest`.
- **Cost:** The keys and tag names of two days' hourly builds, on each origin's disk. The nightly no longer reads the cut's version a second time.
