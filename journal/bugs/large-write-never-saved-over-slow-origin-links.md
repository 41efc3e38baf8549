# A large write was never saved over slow links between origins

**Found by** an independent test of the core, as two leads.

**How it showed.** Each origin could send 25 Mbit/s. A write of 15 MB that was sent to a follower over HTTP got 503 or 429 twenty times in 45 s, and was not saved. With that mended, it cost five elections in 45 s and was still not saved.

**Cause.** Three limits took no account of its size. The follower dropped its link after 2 s without an answer, and gave the write up after 3 s. Followers replace a leader whose entries come slower than 4 MB/s, which loses the entry. They should stop once each has had a turn, but 5 s of calm cleared that count, and the write took longer than that to come again.

**Fix.** The leader tells a follower twice a second that its request is still arriving. That keeps the link, and restarts the deadline of that request alone. After a leader was late with over 1 MiB, calm clears the count only a minute later.

**Tried and dropped.** Only weighed. Excusing a large entry for as long as it moves saves the elections, but one choked leader then stops all writes for minutes. A link of their own for ticks gains little: they wait in the log behind the same write, and staleness says so.

**Test.** `ForwardingTest` and `SicknessTest.anEntryThatIsLateUnderEveryLeaderIsAtLastLeftToArrive`, which fail without the fix. On real processes, in one run, the write was saved once and confirmed after 36 s. Small writes waited up to 12.6 s. It can still cost elections: `aLargeEntryCostsNoElection…` is expected to fail.

**Cost.** Two elections remain, and other writes wait while each copy crosses. For a minute after those two, a dead leader is noticed in 2 s.
