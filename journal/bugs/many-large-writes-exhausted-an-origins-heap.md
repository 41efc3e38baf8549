# Many large writes exhausted an origin's heap

**Found by** two independent tests, one of stress and one of the ports.

**How it showed.** With 120 HTTP writers of 100,000 changes each, an origin with a heap of 1 GiB exited with `OutOfMemoryError` within a minute. Callers got 503 or nothing, and never 429.

**Cause.** Every bound counted encoded bytes, and a parsed change is several times that. The hand-over to the leader's checks had no bound, and kept writes whose callers had given up. JSON was first decoded whole into characters, and a binary body was parsed whole before its changes were counted.

**Fix.** The port's budget is charged the most that parsing can take, before it begins. At the leader, a write holds a share of 192 MiB from its arrival to its outcome, and the largest are refused first. A follower refuses while 64 MiB lie in its link to the leader. Large JSON is decoded as it is parsed, and a binary body's lists are counted before they are made. Bodies of 1 MiB or more are parsed one at a time, and not at all for up to a second after one was refused.

**Tried and dropped.** With the budgets alone the origins lived, but spent their cores on parsing writes that they then refused. Three origins on four cores saved none in 25 s, and kept changing their leader. With the turns and the rest they saved 13 in 40 s, and 16 of a bystander's 17 small writes.

**Test.** `WriteIntakeTest`, and `largeWritesThatWouldFillTheHeap…` in `VettingTest`. Both cases that first showed the bug now hold.

**Cost.** The leader holds four writes of 100,000 changes at most. A binary body of over 250,000 changes gets 400 in place of 413.
