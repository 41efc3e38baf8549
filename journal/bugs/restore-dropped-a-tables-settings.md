# A restore dropped a table's settings

- **Found by** a review of the known issues.
- **How it showed:** A restore into an existing table lost the backup's `--no-builds` and rate limits, with only a warning.
- **Cause:** Settings were applied only when `restore` created the table.
- **Fix:** An empty table gets each cap that it lacks. One that takes builds is refused if the backup's took none.
- **Test:** `TableBackupsTest.aSubscribersBackupKeepsTheTablesSettings`, which expected the warning and now expects the refusal.
- **Cost:** A restore no longer turns a table with `--no-builds` into one that takes builds.
