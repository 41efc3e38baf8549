# Numbers that go round stopped a follower, or were ordered by their times

- **Found by** an independent test of the latest fixes.
- **How it showed:** After seven weekday numbers, no flag made the follower go on. Padded numbers, and those on both sides of the last known one, were read in the order of their times, so correcting a file reordered them.
- **Cause:** Each kind of numbering was a special case that fell back on times.
- **Fix:** Numbers always give the order: falling, or rising and going round. Times only choose between those two, and must bear the choice out. Where both fit the numbers, rising times count only if they are older than the file at the path.
- **Test:** `LayoutsTest.numbersThatGoRound…` and `.aCorrectionDoesNotReorder…`.
- **Cost:** A full week of unseen copies and truncations looks the same as logrotate's files after `sed -i`. The follower refuses both, and says how to rename the files. A first attempt let empty files count, and `TailTest` caught it.
