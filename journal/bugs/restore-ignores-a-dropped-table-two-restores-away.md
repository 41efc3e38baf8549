# A restore ignored the erasure of a dropped table two restores away

**Found by** an independent test of restores and rollbacks. Its script is `restore-ignores-a-dropped-table-two-restores-away`.

**How it showed.** `restore` exited with 0, and the erased user's row was back.

**Cause.** `Namesakes` took a dropped table for the backup's kin only if it was seeded from that very log. For a live table it already took any seeded one.

**Fix.** One rule now serves both. `RecoveryRefusalsTest.norIsOneThatWasTwoRestoresAwayFromTheBackup` shows it. The cost is that a backup of an unrelated table of that name is refused too, until `--forget-erasures` is given.
