# A backup across a publish has the new rows and the old cursors

**Open.** Found by an independent test of backups.

**How it shows.** A build that starts a source, or a rollback of one, goes live between the two requests of `backup`. After a restore the source counts twice, or lacks its first records.

**Cause.** `BackupCommand` reads `/v1/cursors` and then `/v1/export`, which takes whatever version is live by then. A commit starts sources with no batch, so position and chain still match, and nothing ties the cursors to a version.

**Why it is open.** It was found too late to test a fix, and none was tried. The likely one: read the live version before the cursors, and start again if the export's `Tidemark-Version` differs.

**Until then.** Take a backup again if a publish or rollback went live as it started.

**Test.** None yet. `HttpProxy.before("/v1/export", …)` can place the publish.
