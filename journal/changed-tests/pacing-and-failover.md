# Tests changed with the origins' pacing and failover

| Test | Before | Now | Why it is as strict |
|---|---|---|---|
| `SicknessTest.aLossyLeaderIsReplacedInTimeHoweverTheLossesFall`, which is expected to fail | Seed 174 | Seeds 174, 14, 15 and 302 | The tripwire is one more link, which moves the simulator's random draws, and 174 then passed by luck. The fault is still there, in 5 seeds of 600. The limits are the same |
| `EntryBatcherTest.aSteadyStreamLeavesOnTheBeatInOrderAndNothingWaitsLonger` | At most 205 entries a second, on the log's clock, and no wait over one beat | `…OnEverySecondBeat…`: under 114 entries, and no wait over two beats | It states the design, which has changed. Three new tests hold that nothing waits after a quiet spell, or twice |
| The audit's `outlives_a_region` | A host was current at its first read of status whose log staleness said so. On a busy machine a second could pass without such a read | Also at any read whose whole staleness says so | The whole is never below the log's part, and other checks hold it to the truth. The limit, workload and seed are the same |

A second reading found:

- `SicknessTest` is stricter. It keeps seed 174 and its limits, and a fix must now pass three more seeds.
- `EntryBatcherTest` is stricter about entries, but **looser about waiting**: about twice as long is allowed, and nothing checks that entries leave on the log's clock. It is no fault test, and it follows a deliberate change of design, so it stays.
- `outlives_a_region` is as strict. It accepts more evidence of the same fact, within the same 2 s.

## A leader that is said to be dead is asked

| Test | Before | Now | Why it is as strict |
|---|---|---|---|
| `SicknessTest.aKilledLeaderIsReplacedAfterOneMissedHeartbeat` | No write waits 55 ms | `…OnceItFailsToAnswer`: none waits 35 ms | Only the limit changed, and it fell. A new test sends false notices at each moment between two heartbeats |

A second reader finds it stricter.
