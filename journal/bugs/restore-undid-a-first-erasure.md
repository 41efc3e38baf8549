# A restore from before a table's first erasure brought the user back

**Found by** the project's own records, and shown on real processes by an independent test of restores and standbys.

**How it showed.** A plain `restore` exited with 0 and served the erased row, while a running host had applied the erasure.

**Cause.** Only a backup that showed an erasure made the command ask for a list.

**Fix.** Hosts report their last erasure. `restore` lets them be heard, and refuses if neither the backup nor the list has it. [The design](../survivors-are-asked.md) has the rest.

**Test.** `RecoveryRefusalsTest.soIsABackupFromBeforeTheFirstErasure` and the two tests that a second independent test led to, `soIsAStandbysBackup…` and `andASecondRestore…`. Also the script `restore-before-the-first-erasure-brings-the-user-back`.

**Cost.** Up to 16 s of a restore. With no running host of this release, behind relays of this release, an erasure that no backup has is still lost.
