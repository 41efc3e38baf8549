# A subscriber's backup with a dropped table could not be restored

- **Found by** an independent test of the operator's tools.
- **How it showed:** `restore` failed on every run, although `--dry-run` passed.
- **Cause:** The backup named no features, so the new origins held back the one that records drops. They waited 8 s for it, and the command gave up after 5 s.
- **Fix:** A subscriber's backup records its cluster's features with the drops. The command also outlasts the wait.
- **Test:** `DroppedTableBackupsTest.aSubscribersBackupBringsItsDropsToOriginsThatAwaitIt`.
- **Cost:** The library's `Status` has one more component.
