# A source's `erase` undid a direct `unerase` after a restore

**Found by** an independent test of restores, as a lead from reading.

**How it showed.** A source erased a key, and a direct write lifted that. After `restore --erasures` the source sent its record again, and the key stood erased, so builds lost its row.

**Cause.** An `erase` that is sent again was always carried out, and nobody sends the direct write again.

**Fix.** If the list has the lifting, and the record is known to be no newer than that erasure, it is saved as a `delete`.

**Tried and dropped.** Nothing.

**Test.** `ErasedRestoreTest.anEraseThatIsSentAgainDoesNotUndoItsLifting`.

**Cost.** None. Erasures that the list cannot date were [mended later](write-revived-erased-rows.md).
