# A leader was deposed while it waited for a core or for memory

**Found by** an independent test of stress, with six writers of 3 MB.

**How it showed.** Two elections in 15 s, with no fault. Once Raft's thread was blocked as the collector grew the heap, and once it waited 273 ms for a core. The logs said only that a member "stood".

**Cause.** Followers bear a silence of 80 ms, or half as much again as the longest of late. So the first long stall always deposed a leader, however plain it was that one might come.

**Fix.** They bear half a second from a leader that has sent a large write in the last 5 s, or that says it is busy: it has lost its core three times in 5 s, or has 200 hosts in line. Its link and disk are judged as before.
A member now logs why it stands, hands over or steps down, with the figures. One that is deposed gives its own longest stall.

**Not mended.** A first stall that nothing announces looks like a frozen process, and is treated as one. Pulses that a starved kernel or tunnel holds up look like [a lossy link](leader-changed-needlessly-on-a-lossy-link.md).

**Test.** `StrainTest`, and `ElectionScriptsTest.eachSideOfAChangeOfLeaderSaysWhy`.

**Cost.** Such a leader that really freezes is replaced after 500 ms. One that is killed is replaced as soon as before.
