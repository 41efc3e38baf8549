# `--resume` doubled a part that had been written alone

**Found by** an independent test of the fixes to `write`.

**How it showed.** Monday's 1,000 lines and Tuesday's 900 were written, and then both with Wednesday's in one file. `write` offered `--resume`, which counted Tuesday twice.

**Cause.** A run that the input resembled was passed over if it had fewer lines than the one that had saved the input's start.

**Fix.** The lines after the saved start are looked up as an input of their own. If they repeat another run, nothing is saved. A new follower does the same.

**Tried and dropped.** Only weighed: skipping each known part, as a bookmark holds one line.

**Test.** `WriteResumeTest.aFileThatJoinsTwoFinishedOnes…`.

**Cost.** A grown file's new lines are copied once more, and cost up to 10 more lookups. A small part that does not come right after the saved start may not be found.
