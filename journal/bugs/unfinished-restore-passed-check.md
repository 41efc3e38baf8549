# An unfinished restore refused all writes, and `check` said OK

**Found by** an independent test of the operator's tools.

**How it showed.** `restore` was killed after its table was live. Every write got 429, while `check` exited 0 and no metric moved.

**Cause.** Only the write routes asked what the cluster was waiting for.

**Fix.** It is a critical finding of `check`, and the origins' `reason`, which raises `tidemark_origin_problem`.

**Test.** `BackupTest.aRestoreThatStoppedAfterAnyStepLetsNoWriteInAndIsFinishedByTheNext`. Without the fix that fails. The case that first showed the bug now holds.

**Cost.** `check` is critical for as long as a restore runs.
