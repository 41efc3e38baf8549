# A restore left out a table that had been dropped and restored

- **Found by** a reading of the known issues, which did not name its finder.
- **How it showed:** A table was dropped by mistake, and restored from the nightly backup. A later restore of that whole backup, with a newer `--erasures`, left the table out.
- **Cause:** The newer backup recorded the drop, but not the restore that undid it.
- **Fix:** `drops.json` names the log that each table was restored from. If that is the backup's log, the table is restored. If it is another, as after two drops, `restore` refuses until the tables are named.
- **Test:** `DroppedTableBackupsTest.aTableThatWasDroppedAndRestoredSinceComesBackWithoutItsErasedKeys` and `oneThatWasRestoredFromAnotherLogMustBeNamed`.

An independent test of that change found two gaps, which are open. A table that was dropped after a restore comes back, as the drop names its new log. A restored cluster's full backup is refused as `--erasures`, as it names the former logs only if some table was dropped.
A fix of both was taken out: with it, a backup of an earlier release lost its clear refusal (`TableBackupsTest`).
