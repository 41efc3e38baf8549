# A standby kept a dropped table, and served it after a failover

- **Found by** an independent test of the operator's tools.
- **How it showed:** Users that had been erased from all tables since came back with it.
- **Cause:** Only the record of the drop was copied.
- **Fix:** A table's own follower drops it if its seed names a dropped log, unless it has taken over, or has subscribers, builds or changes of its own.
- **First attempt:** Any follower did so, and looked only at the retirement and direct writes. An independent test of that change lost a live table: an old `follow` service had returned after a failover. It also lost a renamed copy.
- **Test:** `DroppedTableBackupsTest.aStandbyDropsItsCopyUnlessItHasTakenOver`.
- **Cost:** A standby is no protection from a mistaken drop. A backup is.
