# A restore left out a table that had been dropped and restored

- **Found by** a reading of the known issues, which did not name its finder.
- **How it showed:** A table was dropped by mistake, and restored from the nightly backup. A later restore of that whole backup, with a newer `--erasures`, left the table out.
- **Cause:** The newer backup recorded the drop, but not the restore that undid it.
- **Fix:** `drops.json` names the log that each table was restored from. If that is the backup's log, the table is restored. If it is another, as after two drops, `restore` refuses until the tables are named.
- **Test:** `DroppedTableBackupsTest.aTableThatWasDroppedAndRestoredSinceComesBackWithoutItsErasedKeys` and `oneThatWasRestoredFromAnotherLogMustBeNamed`.

An independent test of that change found two gaps.

- **A table that was dropped after a restore came back,** as the drop named its new log. If the newer backup has drops that the older lacks, `restore` now leaves out a table whose name is dropped, and refuses if the name belongs to a table that was created anew. Test: `aTableThatWasDroppedAfterARestoreDoesNotComeBackUnasked`.
- **A restored cluster's full backup was refused as `--erasures`,** as it named the former logs only if some table had been dropped. It now always does. Test: `anHeirsFullBackupServesAsErasuresThoughNothingWasDropped`.
