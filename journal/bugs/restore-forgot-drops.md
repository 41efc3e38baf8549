# A restore forgot which tables were dropped

- **Found by** an independent test of backups.
- **How it showed:** After a restore, a host that listed a dropped table never became ready again, and one that had missed the drop served its rows.
- **Cause:** The backup lacked the directory's dropped logs and names.
- **Fix:** `drops.json` has both, and `restore` adds them to the new directory.
- **Test:** `DroppedTableBackupsTest.aHostThatMissedADropHearsOfItFromTheRestoredCluster`.
- **Cost:** A new kind of entry, behind `strict-rules`. While a node runs 0.4.0, `restore` can only name the tables to take off the hosts' lists.
