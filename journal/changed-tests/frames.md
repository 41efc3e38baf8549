# Tests that changed with the pace of frames

| Old test | Now | Why it is as strict |
|---|---|---|
| `StandbyTest.atTheLongestFrameIntervalNobodyAsksAndAFreezeIsStillCovered`, at the longest interval, which was 50 ms | `atALongFrameIntervalNobodyAsks…`, at 50 ms and at the new longest, 100 | At 50 ms its limits are the old ones. At 100 they are the same multiples of the interval |
| `SubscriberBuilderTest.aFrameIntervalMustBeInRange…`: the refusal says `from 1ms to 50ms` | `from 1ms to 100ms` | The same two values are refused. The range is the new one |
| `Storm`: after healing, the commit must move every 30 s until the members have settled | Or the index that a majority of the voters has synced must, under one leader and term. All must still be over in five minutes | Seed 3940108909930 gave a voter 1,556 entries to sync, one every 30 ms, ahead of a new leader's first entry. Raft may commit none of them before that one. The disk moved steadily and needed 34 s. Stuck disks and endless elections fail as before. A first version counted any disk, and its second reader found that weaker |

A second reader finds all three as strict.
