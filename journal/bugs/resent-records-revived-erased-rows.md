# Records that were sent again after a restore brought erased rows back

**Found by** the manual, which had it as a caveat.

**How it showed.** A backup was restored with a newer list. The connector then read all that came after the backup, and so re-created the rows of keys that had been erased directly or through another topic.

**Cause.** Those records were logged after the erasure, as if they were new.

**Fix.** A backup's list says [which records came before each erasure](restore-dropped-changes-after-an-erasure.md). The seed's list keeps that for the keys that were erased since the backup. Every origin turns such a record into a change that does nothing before it proposes it. A named writer counts as a source whose offsets are its numbers. The log does not say whose write changed a key after its erasure, so every writer in that batch is screened only below the lowest number that the write can have.

**Test.** `ErasedRestoreTest.recordsThatAreSentAgainDoNotBringAnErasedRowBack`. Without the fix that fails. So does `aNamedWriterThatSendsAgain…`, and `whatANamedWriterSavedAfter…` checks the other side.

**Cost.** After a start, an origin of a seeded cluster takes no write of a source or named writer until it has read the list. A named writer's empty write, in the batch of its first change to an erased key, can put that bound one too high. `write`, and erasures with no date, were [mended later](write-revived-erased-rows.md). A backup that is restored with no newer list cannot know of later erasures.
