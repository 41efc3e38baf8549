# A job's next file was refused as a repeat

**Found by** an independent test of the fixes to `write`.

**How it showed.** Of seven later files of random events on four counters, five were refused. So were six of seven daily tables of 500 keys whose counts were mostly 1.

**Cause.** Samples covered eight changes, or one change in its place. With few different lines those match by chance.

**Fix.** The sketch is new, and the manual lists its rules. A sample is a whole part of the input, up to its 32nd different increment, and needs four different ones. Half of the parts must match, also at the same path. Samples leave out all but increments, which replaces the rule of `dense-edits-doubled-increments.md`. Equal changes in any order, a shortened copy and one edit in a short file each need enough different increments too.

**Tried and dropped.** Only weighed: asking only about exact repeats, which would double every mended file again. Long samples with no rule of variety: where one counter has nearly all events, they still match.

**Test.** `WriteResumeTest.aJobsNextFileOfFewDifferentLinesIsSaved`.

**Cost.** Some edited files that were a question are now saved again: those with under 8 different increments and under 32 in all, those with more than a few edits in a hundred increments, and those that keep under half of a run. The tests' cases of 2, 3 and 6 lines gave way to one that is expected to fail. A next file that is nearly equal to the last is still a question.
