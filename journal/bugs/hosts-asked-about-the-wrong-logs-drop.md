# Hosts asked whether the wrong log was dropped

- **Found by** an independent test of backups, and another of tables under faults.
- **How it showed:** Dropping a re-created, empty table deleted the last copies of the lost one. The other way round, hosts served a dropped table for good once its name was used again, or while a cut-off relay still offered it.
- **Cause:** A host asked about the log that it followed, not the one that it served, and only when a look-up failed or named another log. One answer from a lagging origin was final.
- **Fix:** It asks about the served log, again and again until the origins name that log. It takes no catalog of a log that it knows was dropped.
- **Test:** `DropWatchTest`.
- **Cost:** A host that is cut off or awaits `adopt` asks one small question every 5 s. What it fetched of a dropped table that it never adopted stays on its disk until the next table of that name.
