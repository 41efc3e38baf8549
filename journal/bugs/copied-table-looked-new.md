# A restored or followed table looked new

**Found by** an independent tester's reading of the code.

**How it showed.** A version's age counted from its publish here, so `check` missed an old table after a restore, or on a standby after the primary's rollback.

**Cause.** Nothing carried the age.

**Fix.** A publish may say how old its table is. The follower asks the other cluster, and a backup from the origins notes it. A restore adds the time since the backup. A manifest's cursors say when its table was built, so a subscriber's backup notes it too.

**No fix exists** for a backup of release 0.2.0. A real one holds no time but that of the backup. Calling every such table old would fail `check` after each right restore. The same goes for a subscriber that has its table from a manifest of 0.2.0, until the next version.

**Test.** `ReloadTest.aTableKeepsItsAge…`. `BackupTest.aSubscribersBackupKnowsItsTablesAge` was expected to fail, and now also covers a new build and a rollback. `soDoesOneOfReleaseTwo` is expected to fail.

**Cost.** One more field in a publish, a version, cursors and `backup.json`. The time since a backup goes by two machines' clocks.
