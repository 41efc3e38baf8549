# `write --follow` skipped a file that logrotate had replaced or set aside

**Found by** an independent test of [the fix for two series of numbers](follower-misread-a-change-of-compression.md).

**How it showed.** `compress` was turned on while the follower was down. logrotate overwrote the unread plain `.1`, or with `copytruncate` named it `.1-DATE.backup`. The follower went on without that day, in silence.

**Cause.** Nothing looked for a gap between two series.

**Fix.** At its start the follower asks if the plain numbers end above 1, no earlier than its last finished file, and a packed 1 comes after them.

**Test.** `OldFilesTest.anUnreadFileThatMadeWay…` failed before. It also follows the advice.

**Cost.** The same question if someone has unpacked an unread file in place. A series that starts at 0 is noticed only from 2 up.
