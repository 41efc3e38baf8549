# A standby kept a dropped table, and served it after a failover

- **Found by** an independent test of the operator's tools.
- **How it showed:** Users that had been erased from all tables since came back with it.
- **Cause:** Only the record of the drop was copied.
- **Fix:** Any follower drops a table whose seed names a dropped log, unless it has taken over or has direct writes.
- **Test:** `DroppedTableBackupsTest.aStandbyDropsItsCopyUnlessItHasTakenOver`.
- **Cost:** A standby is no protection from a mistaken drop. A backup is.
