# `Writer.close()` misjudged who had waited for a write

**Found by** an independent test of the clients.

**How it showed.** `close()` returned after `good.thenCombine(refused, …)`, which nobody looked at. And it threw after `allOf(…).join()` had reported a write that had failed before `allOf` was called.

**Cause.** A stage of two futures was known only to the first, so the second took it for a waiting caller. `allOf` leaves no trace in a finished future.

**Fix.** The 18 methods that take a second future make their stage one of that too.

**Still open.** In JDK 25, `allOf` is `CompletableFuture.andTree`. It tests `(r = a.result) == null || (s = b.result) == null`, and only then pushes a dependent. Otherwise it copies the result into a plain
`new CompletableFuture`. `result` is a package-private field, so no method of a subclass runs. To the writer that is just like a future that nobody touched, and it errs towards throwing.

**Tried and dropped.** None.

**Test.** `PipelineModelTest.aStageOfTwoWrites…`, and the expected failure `.allOfCountsAsWaiting…`.

**Cost.** One more object for each such stage.
