# `write --follow` skipped a backlog that was older than a saved file's packing

**Found by** an independent test of [the fix for late packing](follower-doubled-hours-that-were-packed-late.md).

**How it showed.** A follower of hourly files was down for six hours, in which `gzip -c` packed the saved ones. It then left out the last hours, in silence.

**Cause.** As the bookmark let go of a packed file, its horizon took the time of the packing. Unread files before that passed for old.

**Fix.** Where times give the order, the follower does not move the horizon past a file that it has yet to read. It names those, and asks for later times on them.

**Tried and dropped**, on paper. Holding the horizon back makes the packed files pass for new. Keeping more files in the bookmark ends at the size of its note.

**Test.** `LatePackingTest.aBacklogThatIsOlder…` failed before. It also follows the advice, and each line is then saved once.

**Cost.** That question.
