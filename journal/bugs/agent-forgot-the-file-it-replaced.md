# An agent forgot the file that it could not take over

- **Found by** an independent test of recoveries.
- **How it showed:** With an empty directory and another cap or slice, an agent moved its readers to a restored log without `adopt`, or left them on a dropped table.
- **Cause:** It started as if no file had been there.
- **Fix:** It reads that file's log id and history, waits for `adopt` before it loads another, and asks whether that log was dropped.
- **Test:** `TakeoverStoriesTest.aFileThatItCannotTakeOverGivesWayToAnotherHistoryOnlyByAdoption`.
