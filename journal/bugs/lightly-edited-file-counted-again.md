# A small file with one edit, or a long one with few, counted again

**Found by** a second reader of [an earlier fix](next-file-refused-as-a-repeat.md), which caused it, and by an independent test of `write`.

**How it showed.** A finished file of 2, 3 or 6 increments was mended in one line, and saved twice with no question. So were 20,000 events on 30 counters with 20 lines corrected.

**Cause.** One edit was looked for only among 8 to 31 different increments. A sample ran until its 32nd different increment, so with 30 counters each was 1,666 lines long and met an edit.

**Fix.** Two sums tell exactly whether a file is a run with one change replaced, removed or added, at any length (`OneEdit`). A few alike increments with one edit also count if they make up half of the file. A short run is listed under its first two changes. A sample ends once 32 of its increments have differed from the one before.

**Tried and dropped.** Weighing each change by its place: a test showed that 90 equal edits pass for one at their middle. The weights are now powers.

**What cannot be fixed.** Monday's file, edited, and Tuesday's file of a job can be the same bytes at the same path, and need opposite results. Each rule that asks about more edits refuses more of the next files: daily tables of 500 keys whose counts are mostly 1 share two lines in three.

**Test.** `WriteResumeTest` has its cases of 2, 3 and 6 lines again, and `andOneOfTwoCounters…` and `soIsALongFileOfFewCounters…`. `aJobsNextFileOfFewDifferentLines…` and `aLongerFileThatShares…` are the other side. Each case that is left has a test that is expected to fail.

**Cost.** A job's next file that differs from the last in one line is a question, however small. A run of up to 32 changes makes six more requests.
