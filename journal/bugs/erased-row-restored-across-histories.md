# An erased row was restored with a list from origins that had gone back

**Found by** an independent test of backups.

**How it showed.** The origins went back to old copies and erased a key at position 2. A subscriber's backup from position 501 of the lost history was restored with their list. The row was there, `erasures_complete` was true, and later builds kept it.

**Cause.** Equal log ids were taken to make positions comparable.

**Fix.** The list notes each write that erases, with its batch's chain and time, and cursors name the batch of their last erasure. `Overlap` counts an erasure as reflected only if the backup's history can hold it. Once the histories are seen to differ, only the backup's own list can say so, and the two lists are joined. A standby's notes say how far it had copied, so its list no longer removes rows that were written after an erasure which the backup reflects.

A list that ends before a subscriber's last erasure could not be checked against that one batch. So cursors name up to 128, and an erasure counts as reflected only up to the newest that the list has too.

**Tried and dropped.** Dropping the rows of all keys in such a list would lose what was written after old erasures, in the commonest restore. Times alone were to show where two histories part. The test showed that a lone origin's clock goes back with its disk, so times now only add evidence, and chains decide.

**Test.** `OldCopiesTest.aRowThatEitherHistoryErasedIsNotRestored`, and `ErasedRestoreTest.aStandbysListLeavesOutOnlyWhatTheBackupDoesNotReflect`. Without the fix that fails. The case that first showed the bug now holds. `OldCopiesTest.aListThatEndsBefore…` failed before cursors named more than one batch.

**Cost.** The list and `backup.json` have format 2, and the list grows by about 30 bytes for each write that erases. Cursors grow by up to 3 KB. If a list lacks more than the last 64 batches that erased, keys from its last stretch lose rows that were written after their erasure.
