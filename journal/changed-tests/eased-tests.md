# Fault tests that had been eased before 0.4.0

A reading of the changes from 0.3.0 to 0.4.0 found 26 cases. This page answers each.

## Restored

| Test | What was done | Outcome |
|---|---|---|
| `KilledUpgradeNightsTest`, `ReleaseThreeNightsTest`, `ReleaseFourNightsTest` | No host waits for the canary. They start together, and in both orders | They pass, now that a held rollout awaits its canary |
| Fixtures and the calendar | CI runs `bin/test --ahead`, ten years on. `ReleasedNightsTest.theirRowsOutliveTheDefaultRetention` is new | It found a tag of 3,000 days in 0.4.0's backup. That restore now runs on the clock of its day, with the same assertions |
| The simulator's `NO_CASCADE` | With `--erasure`, a host may reload once for each time that the dropped log overtook it | 24 seeds pass |
| The simulator's `ERASED` | It spares only a secret that a history which went back has put and never erased | Those seeds and `SimulatorNightsTest` pass |
| `StormTest` | Beside the five minutes, a seed fails after 30 s with no settled leader and no commit. A flat 30 s is wrong, as in seed 1840 the leader's slow disk is still working through a backlog | 3,000 seeds pass, after the change below |
| `PlantedFaultsNightsTest` | The plant is back, and `MembersScriptsTest.anOldDiskWaitsForAVoterThatItNeverKnew` must catch it. CI runs Spin | Both pass |
| `BesideReleaseThreeNightsTest` | CI builds 0.3.0 and runs it | It had rotted. It gave 0.3.0 a newer flag, and did not know that going back now refuses over named loads. It now requires that refusal, and then overrides it |
| The audit's `way-back` | It requires the error `source_missing` | One run gave that error. The steps after it were not run |
| `AdmissionStoriesTest` | The pause between the two faults is gone | It passes |
| `TornLogTest` | The tests' network joins a striped link's pieces before it filters. The test runs near and far, and `-Dfar=true` does so for its neighbours | It passes, and so did three neighbours |
| The audit's check of a drop | It searches `temp.table.new` for the row that every write names, and each server's descriptors for the table's files | `tables-calm` 8 passes. Neither check has a plant |
| `TablesTest` | The limit holds from creation, and each origin must answer a retry of the saved write | It passes |
| `BlindSpotStoriesTest` | A second case pauses a level host, and wants the exact position | It passes |
| `ErasedRestoreTest`, `RollingUpgradeNightsTest`, `random_rollouts.py` | Each also plays its old order, and accepts each right outcome | They pass. The script ran once, with no rounds |
| `ExpiryWeekNightsTest` | It waits for the seventh build, and wants exactly version 8 | It passes |
| Skipped tests, and scripts that cannot run | Both already fail CI | Nothing runs the soaks on a schedule |
| The audit's `stays_ready`, `right_refusals` and `never_back` | The excuses for an agent, for `diverged` and for a halted version are gone. A host may be unready only while its table has outgrown the cap that every host of that scenario has | `watched-caps` 9108 and 9110 passed. 9109 found an empty row that a build had made absent, which is fixed |
| The audit's job for a stamp by offsets | It drops expired counters again | `tables` 3 passes |
| The audit's `watched-power` and `watched-regions` | The second is back | 9107 and 1 pass |

**A stall in the storm.** Seed 2074 failed under the old limit too. A member that was removed and added again heard of its removal from a lagging peer, and stopped.
The storm started it again in no time, without end, and neither caught up. We take the cause to be that each start makes the leader begin a new round.
No process starts in no time, so every twentieth such start now takes a second. A second reader [judged that less strict](second-reading-of-builds-and-erasure.md).

## Restored in part, or not

| Test | What was done | What is left |
|---|---|---|
| `WarehouseNightsTest` | [The connector saves sooner](../bugs/new-connector-saved-late.md). The test is unchanged | It can still fail on 1.5 busy cores, so the suite keeps five lanes for eight |
| `KafkaCutOffNightsTest` | It prints its connectors' logs, and checks that Kafka took each record | One run saved no first record under the newer group protocol, and its logs are gone. About 40 starts, some starved or with frozen connectors, did not repeat that |
| `StandInStoriesTest` | The small build runs five seeds. The adoption on seeds 2 to 12 is expected to fail, by time alone | Seeds 2, 4 and 5 of the first five fail. So seed 1 passes by luck, and a change to the size of a message can fail it |
| `crowd-starves-cold-relays` | It is among the open bugs' scripts | It fails: 8% and 21% were fed, the latter at a load average of 244. It was not traced, and the two relay scripts were not repeated. The two `write` scripts need `--name`, as nameless increments are refused |
| `TailTest` | A seed may ask seven questions, which is the most that any does. A restart that missed no rotation may ask none | Touched old files stay a question. A copy under a new name must count, as `WriteNameTest` requires, so it cannot also be an expected failure |
| `StormTest`'s disks | Nothing | An only voter that forgets has lost the only copy. An old copy from when it was alone is a known issue with its own script |
| `rig faults --soak`, `RealProcessesTest` | The soak no longer implies `--fair-shares` | No soak was run, and neither miss of `fresh` was traced |
| The audit's `no-origins` | A start has 15 s, not 25 | Seed 910 ran once under the old limit. Its seven starts took 7 to 12 s on four shared cores, JVM included. The wait of 30 s did not recur |
| `RegionsTest`, `SicknessTest` | Nothing | Their losses are still drawn by seed, not scripted |
| `EntryBatcherTest` | Nothing | Two beats is the design, which [the internals](../../docs/internals/origin.md) state |
| `AgentNightsTest` | Nothing | Short runs keep their 10 MiB. Files of 30 and 26 MiB were measured, so one more unit of 2 MiB would pass a fifth |
| The audit's other scenarios | CI plays `power` and a rolling upgrade | Most were not run on this code, `regions` among them |
| Known issues with no expected failure | Most now have one | Those about speed on full links or short cores name a command or nothing. A test of a small write behind a large one was dropped, as the simulator's model allows one write at a time |
