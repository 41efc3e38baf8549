# `close()` missed a failed write behind `orTimeout` or `thenCompose`

**Found by** an independent test of the clients.

**How it showed.** A write was refused, and nobody looked at its future, but `close()` returned. The future had been given `orTimeout`, or was returned from another write's `thenCompose`.

**Cause.** The JDK stops its timer through `whenComplete`, which counted as taking the failure. The link from the inner write to the composed stage counted as a waiting thread.

**Fix.** The future has its own timers. A stage knows the futures whose failures it passes on, an inner write too, and hearing it hears those.

**Test.** `PipelineModelTest.aTimeoutOrAChainOfWrites…`, both with a caller that asks and with none.

**Cost.** Two small queues for each future. What becomes of a write that is handed to a future of another kind cannot be seen, so that still counts as waiting.
