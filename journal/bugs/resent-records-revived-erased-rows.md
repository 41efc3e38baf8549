# Records that were sent again after a restore brought erased rows back

**Found by** the manual, which had it as a caveat.

**How it showed.** A backup was restored with a newer list. The connector then read all that came after the backup, and so re-created the rows of keys that had been erased directly or through another topic.

**Cause.** Those records were logged after the erasure, as if they were new.

**Fix.** A backup's list says [which records came before each erasure](restore-dropped-changes-after-an-erasure.md). The seed's list keeps that for the keys that were erased since the backup. Every origin turns such a record into a change that does nothing before it proposes it.

**Test.** `ErasedRestoreTest.recordsThatAreSentAgainDoNotBringAnErasedRowBack`. Without the fix that fails.

**Cost.** After a start, an origin of a seeded cluster takes no write with a source until it has read the list. Lists of release 0.2.0 have no offsets, and named writers and `write` that send again are not screened. A backup that is restored with no newer list cannot know of later erasures.
