# After a restore, a `Writer` or a followed pipe brought an erased row back

**Found by** reading, as what [an earlier fix](write-revived-erased-rows.md) had left.

**How it showed.** A key was changed and then erased, and an older backup restored with the newer list. The program sent its lost change again, as `writes_lost` advises, and the row was back. So it was through a pipe under `write --follow`, and over HTTP with a generated id.

**Cause.** Writes under generated ids were not screened.

**Fix.** They are screened as a file's lines are: nothing dates them, so a write to a key that was erased since the backup is refused with `key_erased`. Only that caller's write is taken out of a shared request. `Writer.Builder.erased` and `--erased` give the answer.

**Tried and dropped**, on paper. Refusing only a writer that was told of lost writes misses a program that was restarted. Ending the refusals after some time lets a late resend through. A new kind of fault in a receipt would fail whole requests of release 0.2.0, so an unused one stands for it.

**Test.** `ErasedRestoreTest.aWriterThatSendsAgain…` was expected to fail, and wanted the write to succeed with no row. It now wants a refusal, as the change may be meant anew. `theWritesThatShareItsRequest…` and `aPipeThatIsFollowed…` are new. One test that saved a new change through a `Writer` now says `Erased.SAVE`.

**Cost.** In a restored cluster, a program that writes anew to such a key is refused for good, until it says `Erased.SAVE`. The origins there hash each key of such writes, and take none after a start until they have read the list. Not measured.
