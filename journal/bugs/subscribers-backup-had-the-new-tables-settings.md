# A subscriber's backup had the settings of the table that was created again

- **Found by** an independent test of recoveries.
- **How it showed:** After the steps of the manual, the restored table had lost its rate limits, and a forgotten `--no-builds` was not refused.
- **Cause:** A subscriber reported the settings of its latest catalog, even that of another log.
- **Fix:** It keeps those of the last catalog of the history that it serves. A restart finds that catalog on its disk.
- **Test:** `DroppedTableBackupsTest.aSubscribersBackupHasTheSettingsOfItsOwnLog`.
