# `follow --until-end` kept losing to the running follower

**Found by** an independent test of the latest fixes, over a link with 40 ms each way.

**How it showed.** Beside a running follower and a busy source, `--send-erasures-back` took over a minute for 40 lines.

**Cause.** The command ended only after a round of its own. One that has lost a round starts afresh, which takes longer than the other's next round, so it lost again.

**Fix.** Once overtaken, it also ends when the other's copies have reached the head that it first saw, and have brought the bookmarks that it sent back.

**Tried and dropped.** Nothing.

**Test.** `ReloadTest.aFollowerThatAnotherAlwaysOvertakes…`.

**Cost.** One more request in each round after a lost one.
