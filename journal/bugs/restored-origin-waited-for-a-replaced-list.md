# A restarted origin of a restored table refused writes while it was ready

- **Found by** an independent test of backups.
- **How it showed:** It answered "this origin is reading the list of erased keys" for minutes, and `check` said OK.
- **Cause:** It asked for the list while it replayed its journal. That list had since been replaced and deleted.
- **Fix:** It reads the list only once it has caught up, and gives up a read when the list is replaced.
- **Test:** `LostSnapshotTest.aRestoredTableStopsWaitingForAListThatWasReplaced`.
