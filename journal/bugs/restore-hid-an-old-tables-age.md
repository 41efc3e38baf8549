# A restore gave an old table the age of its last hourly build

**Found by** an independent test of upgrades and restores.

**How it showed.** `check` warned of the table's age before a restore, and said OK after it.

**Cause.** `check` goes by the last whole build. Backups went by the live version.

**Fix.** The origins' cursors and each manifest now have the last whole build's time.

**Test.** `BackupTest.changedRowsMakeNoBackupOfATableYounger`, and the script `restore-hides-an-old-tables-age`.
