# A failed write went unseen behind `thenAccept`

**Found by** the work on unawaited writes, which left it open.

**How it showed.** A write with a stage that ignores failures, or a `get` that had timed out, failed with no log line, and `close()` did not throw.

**Cause.** Any stage or wait counted as looking.

**Fix.** Stages share their write's state, and only one that takes failures counts, or a wait that ends with the outcome. Every failure is logged, looked at or not.

**Tried and dropped.** None.

**Test.** `PipelineModelTest.aStageThatTakesNoFailure…`.

**Cost.** A line in the log at most every 5 s while writes fail. An `allOf` counts as looking, since the JDK shows no more of it.
