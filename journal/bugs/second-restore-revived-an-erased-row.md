# A second restore, from an earlier backup, brought an erased row back

**Found by** an independent test of restores. The twin in replays was found by reading.

**How it showed.** A cluster was restored from Tuesday's backup, and later from Monday's with the newest list. A record from between the two re-created a row that had been erased.

**Cause.** The first restore cut its screen down to what came after Tuesday. The second took a key that an inherited screen named to be fully covered. Also, a restore lists the erasures that it carries out at position 1, where the new log's first watch claimed to date them.

**Fix.** An erasure that came with a seed is always undated, whatever screens came with it. Records up to the new log's first note of offsets are set aside, unless an inherited screen shows them to be older.

`set-aside replay` went by that same watch, and ignored the screens. It now refuses a record for such a key, and any that a screen covers.

**Test.** `ErasedRestoreTest.aSecondRestoreFromAnEarlierBackup…` and `aRecordFromBeforeItsKeysErasureIsNotReplayedAfterARestore`. Both failed before. The case that first showed the bug now holds, as does its control.

**Cost.** In a second restore, records that are newer than such an erasure are set aside too, for a person to send again.
