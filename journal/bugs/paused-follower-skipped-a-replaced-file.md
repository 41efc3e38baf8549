# A paused `write --follow` skipped the file that logrotate had replaced

**Found by** an independent attempt to break the fix for compression that is turned on.

**How it showed.** The follower was stopped by a signal over three rotations, the last with `compress`. It went on without a day's lines, and said nothing.

**Cause.** It asked that question only at its start.

**Fix.** It asks whenever the gap has appeared while it was not looking.

**Test.** `OldFilesTest.aPausedFollowerAsks…` failed before. `.butNotIfThatFileWasSaved` is the other side. The script holds.

**Cost.** None.
