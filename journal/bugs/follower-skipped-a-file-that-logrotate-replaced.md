# `write --follow` skipped a file that logrotate had replaced or set aside

**Found by** an independent test of [the fix for two series of numbers](follower-misread-a-change-of-compression.md).

**How it showed.** `compress` was turned on while the follower was down. logrotate overwrote the unread plain `.1`, or with `copytruncate` named it `.1-DATE.backup`. The follower went on without that day, in silence.

**Cause.** Nothing looked for a gap between two series.

**Fix.** At its start the follower asks if the plain numbers end no earlier than its last finished file, and a packed file with a lower number comes after them. The first fix looked only for a packed 1. With real logrotate and `start 0`, 5 of 12 stories then still lost a day in silence.

**Test.** `OldFilesTest.anUnreadFileThatMadeWay…` failed before. It also follows the advice, and has series from 0, 1 and 3.

**Cost.** The same question if someone has unpacked an unread file in place. Only numbers of one digit are looked at.
