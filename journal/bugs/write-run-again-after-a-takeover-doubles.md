# `write`, run again after a takeover, saves the copied lines twice (open)

**Found by** reading, and then shown on real processes.

**How it showed.** The primary was killed during a `write` of 1,500,000 increments, which said that the same input "goes on from what was saved". The standby had copied 24,966.
After the takeover the same command counted 1,524,966.

**Cause.** A run's bookmark is not carried (`Copy.isCarried`), so the standby knows no run of the primary's, finished or not.

**Not fixed.** Carrying it as a followed file's was considered on paper, and not built. The log hears of a run's end only with a later change, so a finished run would look unfinished at the standby,
and input that is meant anew would be skipped as its retry. A fix must carry those ends and the lists of earlier runs, and needs a rule for a backlog behind release 0.2.0, whose log names no bookmark.
The message now says that it holds only for the same cluster.

**Test.** `WriteResumeTest.aRunThatWasCutOffIsNotSavedAgainAfterATakeover`, expected to fail.
