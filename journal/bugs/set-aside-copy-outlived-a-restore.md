# A set-aside copy that named an erased key outlived a restore

**Found by** an independent test of backups.

**How it showed.** A backup was taken after an erasure and before the leader had folded it. The restored cluster served the record for good.

**Cause.** Only the fold dropped copies, and it needs the plain key, which a backup does not have.

**Fix.** `/v1/cursors` looks for the keys that are not folded yet, and leaves those copies out. A backup of release 0.2.0 with erasures loses all its copies.

**Test.** `ErasedRestoreTest.aBackupHasNoSetAsideCopyThatNamesAKeyWhichWasJustErased`. Without the fix that fails. The case that first showed the bug now holds.

**Cost.** While any copy is kept, that call reads the list and the unfolded log.
