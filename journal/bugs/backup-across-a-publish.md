# A backup across a publish had the new rows and the old cursors

**Found by** an independent test of backups.

**How it showed.** A build that starts a source, or a rollback of one, went live between the two requests of `backup`. After a restore the source counted twice, or lacked its first records.

**Cause.** `BackupCommand` reads `/v1/cursors` and then `/v1/export`, which takes whatever version is live by then. A commit starts sources with no batch, so position and chain still match.

**Fix.** Once the export has begun, `backup` reads the cursors again, and starts over if a source's start has changed.

**Test.** `BackupTest.aBackupAcrossAPublish…`.

**Cost.** One more request.

**Replaced in 0.4.0** by [one captured value](../captured-state.md), as this fix covered only the starts of sources.
