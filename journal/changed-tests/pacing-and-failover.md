# Tests changed with the origins' pacing and failover

| Test | Before | Now | Why it is as strict |
|---|---|---|---|
| `SicknessTest.aLossyLeaderIsReplacedInTimeHoweverTheLossesFall`, which is expected to fail | Seed 174 | Seeds 174, 14, 15 and 302 | The tripwire is one more link, which moves the simulator's random draws, and 174 then passed by luck. The fault is still there, in 5 seeds of 600. The limits are the same |
| `EntryBatcherTest.aSteadyStreamLeavesOnTheBeatInOrderAndNothingWaitsLonger` | At most 205 entries a second, on the log's clock, and no wait over one beat | `…OnEverySecondBeat…`: under 114 entries, and no wait over two beats | It states the design, which has changed. Three new tests hold that nothing waits after a quiet spell, or twice |
