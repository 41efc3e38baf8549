# A restore with a restored cluster's list dropped returning users

**Found by** the project's own records, and shown on real processes by an independent test of restores and standbys.

**How it showed.** A user was erased, returned, and was in the backup. A second restore, with the list of the cluster that the first had seeded, left the row out.

**Cause.** A list of another log had no position in common with the backup, so every key in it counted as erased since.

**Fix.** A restored table's list names the state that it began with. If the backup has that state, only later erasures drop rows. The same goes for a restored table's backup with the former log's list. Where neither is known, the restore refuses. [The design](../survivors-are-asked.md) has the rest.

**Test.** `RecoveryRefusalsTest.aRestoredClustersListDropsAReturningUserOnlyForALaterErasure` and `thatIsNotKnownOfAClusterThatALaterBackupSeeded`, and the script `restore-with-a-restored-list-drops-returning-users`.

**Cost.** A list that 0.5.0 took from a restored cluster is refused if a key had returned before the backup.
