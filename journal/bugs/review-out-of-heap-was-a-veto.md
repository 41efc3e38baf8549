# A review that ran out of heap halted a good build

**Found by** reading.

**How it showed.** In a test, a review threw `OutOfMemoryError` once, and the version was vetoed.

**Cause.** Whatever a review threw was a veto.

**Fix.** A lack of memory, also as another exception's cause, is no verdict. The host keeps its table, says why, and is asked again.

**Test.** `HostCodeTest.aReviewThatRunsOutOfHeapIsAskedAgain` failed, and passes.

**Cost.** A build that makes every review run out of memory is never served there, but is not rolled back by itself either.
