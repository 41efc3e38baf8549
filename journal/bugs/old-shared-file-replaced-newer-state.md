# An old shared file replaced a host's newer state

- **Found by** an independent test of recoveries.
- **How it showed:** An agent that had run without `--share` for a while took over its old file, and overwrote the last copy on its disk.
- **Cause:** A takeover never looked at what the disk held.
- **Fix:** It does not take over a file that the checkpoint has passed, and it replays the disk's later log and deltas before that log is set aside. A table that awaits `adopt` never replaces a checkpoint of another history.
- **Test:** `LastCopiesTest.anOldSharedFileDoesNotReplaceALaterStateOnTheDisk`.
