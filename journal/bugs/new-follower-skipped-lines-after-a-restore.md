# After a restore, a follower that began after the backup skipped lines

- **Found by** an independent test of earlier leads.
- **How it showed:** The follower was down during the restore. It started at its current file, and the lines of a rotated one were lost.
- **Cause:** With no bookmark, it took this for its first start.
- **Fix:** In a log that has a former one, a first start beside rotated files stops and asks.
- **Test:** `WriteAndFollowTest.aFirstStartInARestoredClusterAsksIfThereAreRotatedFiles`.
- **Cost:** A follower that is really new asks once there too, as nothing tells the two apart.
- **Twin:** A standby names no former log, so a follower of which it had copied nothing was not asked after a failover. It now tells writers that it began as a copy, in a field that 0.4.0 passes over.
