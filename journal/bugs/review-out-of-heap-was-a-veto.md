# A review that ran out of heap halted a good build

**Found by** reading.

**How it showed.** In a test, a review threw `OutOfMemoryError` once, and the version was vetoed.

**Cause.** Whatever a review threw was a veto.

**Fix.** A lack of memory, also as another exception's cause, is no verdict. The host keeps its table, says why, and is asked again.

**Test.** `HostCodeTest.aReviewThatRunsOutOfHeapIsAskedAgain` failed, and passes.

**Cost.** A build that made every review run out of memory was never rolled back by itself, [until that was mended](review-always-out-of-heap-never-halted.md).
