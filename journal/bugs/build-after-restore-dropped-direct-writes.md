# After a restore, a build by offsets dropped every direct write

**Found by:** An independent test of backups.

**How it showed:** A pipeline stamped with offsets alone, so direct writes were applied to each build. After a restore the same
publish was accepted, and 20 saved changes left the table.

**Cause:** Position 0 meant "none of them" in the former log, and "all up to the backup" in the new one.

**Fix:** Cursors say whether the table has changes with no source. If it has, or an older release wrote them, the new log refuses
offsets unless the stamp comes from one of its own cuts. A forced publish ends the question.

**Test:** `AdmissionTest.afterARestoreOffsetsAlone…` and `aFormerLogWithNoDirectWrites…`. The script failed before and holds now.

**Cost:** Cursors of format 2. After a move from release 0.2.0, the first build with offsets alone needs `--force=former`.
