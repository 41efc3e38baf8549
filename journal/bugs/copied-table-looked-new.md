# A restored or followed table looked new

**Found by** an independent tester's reading of the code.

**How it showed.** A version's age counted from its publish here, so `check` missed an old table after a restore, or on a standby after the primary's rollback.

**Cause.** Nothing carried the age.

**Fix.** A publish may say how old its table is. The follower asks the other cluster, and a backup from the origins notes it. A restore adds the time since the backup.

**Tried and dropped.** Nothing.

**Test.** `ReloadTest.aTableKeepsItsAge…`. A subscriber is not told when its table was built, so its backup counts from the backup alone: `BackupTest.aSubscribersBackupKnowsItsTablesAge` is expected to fail.

**Cost.** One more field in a publish, a version and `backup.json`. The time since a backup goes by two machines' clocks.
