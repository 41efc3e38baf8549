# A finished file counted again once it was reordered, or moved and edited (partly open)

**Found by** the work in `rerun-of-write-doubled-increments.md`, which left it open.

**How it showed.** A file of 90 increments was saved, reversed, and saved again.

**Cause.** A run was found only by its path or first change, and compared by samples of lines in a row.

**Fix.** A run is also listed under a hash of all its changes in any order, and under two stretches of four changes. A run that is found only so must match in all changes, in its start, or in half of its samples.

**Still open.** A file that is both reordered and changed, and one of under five lines with a new path and first change.

**Tried and dropped.** Only weighed: samples of single lines, which would catch the first. A job that counts most of the same keys each day, in any order, would then be asked every day. Nothing in the bytes tells the two apart.

**Test.** `WriteResumeTest.aFinishedFileWhoseLinesWereReordered…` and `.soIsACopyAtAnotherPath…`; `.aFileAtAnotherPathThatSharesOneStretch…` for the other side. The first open case is marked `@ExpectedToFail` there.

**Cost.** The list of runs has 1,024 bookmarks in place of 256. A run makes up to 15 more requests, and reads its input at least twice more.
