# A dropped table stopped the rescue backup

- **Found by** an independent test of backups.
- **How it showed:** `backup --all-tables --subscriber` stopped at a dropped table, and wrote no `tables.json`.
- **Cause:** It took every table in the host's list.
- **Fix:** It leaves out those that were dropped or have no version.
- **Test:** `DroppedTableBackupsTest.aSubscribersDroppedAndUnpublishedTablesDoNotStopItsBackup`.
