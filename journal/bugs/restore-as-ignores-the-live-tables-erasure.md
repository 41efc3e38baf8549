# `restore --as` beside the live table brought erased users into the copy

**Found by** an independent test of erasures and restrictions. It also saw a dropped table's restore do the same.

**How it showed.** A backup from before the table's first erasure was restored under another name, in the same cluster. The command exited with 0, and the copy had the erased row.

**Cause.** Only the subscribers of the table that was to be filled were asked. The live table was not, and a dropped one had left no trace of its erasures.

**Fix.** The table of the backup's name counts as a witness, by the rule for subscribers: the backup or a list must have its last erasure. A drop notes that erasure in the directory, from where backups and standbys carry it. The table counts if it is the backup's log, was seeded from it, or is the one that the backup's standby followed. A live one that was seeded from a third log counts too, as it may be two restores away. A table that merely has the name does not.
Credentials that may not see that table need `--erasures`. The refusal comes before the new table is created.

**Weighed and left.** The command could fetch the live table's list itself. A restore's id names its list, so an interrupted one could then not be run again after a further erasure.

**Test.** `RecoveryRefusalsTest.aCopyBesideTheLiveTableNeedsItsErasures` and the two after it, and the scripts `restore-as-ignores-the-live-tables-erasure` and `restore-as-by-one-tables-admin`.

**Cost.** A list that is older than the live table's last erasure is refused, even by a second. `--forget-erasures` passes it, and still uses it.
A drop by an earlier release has noted nothing. Nor is an erasure noted that is saved in the milliseconds for which the drop is on its way.
