# A second reading of the tests that the fixes of builds and erasure changed

A reader who did not write the changes compared each test with its form at af338872, and ran none.

## Less strict

| Test | What was lost | To mend it |
|---|---|---|
| `StormTest`: `Site.retire` | Its timing was changed because seed 2074 failed, and the cause is only presumed. Starts that take no time are unreal, but each twentieth now gives the leader a free second | Trace the stall. Give every such start a real process's time |
| `StormTest`: `Cluster.awaitProgress` | Its sum leaves out members that are down, and `reached` can fall. So each of those delayed starts counts as progress, and the same stall would renew its own deadline | Count only a member's new high |
| `StormTest`: `Storm.heal` | Stricter on a stall, at 30 s. But while commits go on, members that never settle meet no limit | Keep the five minutes too |
| `FeedCommandsTest` | Two cases went to `ErasedBacklogTest`, which is stricter on the rows, and rightly wants `write` to succeed. Nothing there shows that `write` still waits for feeds, which alone guards one that is under a second behind | A case that fails without `Backlogs` |
| `reset-counter-that-passes-zero-keeps-live-value.py` | Deleted once it held. `CounterWindowsTest` wants the same 7, but of a whole build in one process. The script used `--changed-only` and a real origin | Put it back, among the fixed scripts |
| `TablesTest` | Stricter on retries. But the cap that must outlive the restarts now comes with the creation, and no longer from `/limits` | Change the cap before the restarts too |
| `random_rollouts.py` | Half the seeds now roll back with no target, which is more cover. Those excuse one withdrawal of the last build, without checking that a veto caused it | Require the veto |
| `ReleaseFourNightsTest`'s restore | The assertions are the same, and a tag would have expired in time. But it no longer restores an old backup at today's date, and is skipped without libfaketime, which CI has | Also restore it today, less the expired tags |

Since then, `StormTest` has its five minutes again, and counts no start as progress. Its delayed starts stay, and their stall is untraced. `TablesTest` changes its cap, the script is back, and `ErasedBacklogTest` has a case for the wait.
`random_rollouts.py` requires the halt, `ReleaseFourNightsTest` also restores today, and `NamedStandbyTest` has its refusal again.

## As strict, or stricter

| Test | Verdict |
|---|---|
| `ExpiringBuildsTest`, `LineageTest`, `RateCapsTest`, `FleetStatusTest`, `AdmissionStoriesTest` | Stricter: expected failures must now pass. The last also lost a pause |
| `UnreadRecordsTest`, `NamedStandbyTest` | The same, but they first wait for `strict-rules`. No case shows either bug before that feature |
| `KafkaNightsTest` | Stricter. Its rewind lacked `generation`, so it had failed for another reason. It now wants the question, and all 110 records |
| `KilledUpgradeNightsTest`, `ReleaseThreeNightsTest`, the rest of `ReleaseFourNightsTest` | Stricter: no host waits for the canary |
| `BesideReleaseThreeNightsTest`, `ReleasedSite` | As strict. Each requires a refusal before it overrides it, and the checks of rows are unchanged |
| `HostCodeTest`, `KafkaCutOffNightsTest`, `TailTest`, `LogGapStoriesTest`, `SharedRoomTest`, `LedgerRoomTest`, `AgentAtItsCapStoriesTest` | Stricter: a shorter limit, a further assertion or a narrower excuse |
| `WriteAndFollowTest`, `RollingUpgradeNightsTest`, `BlindSpotStoriesTest`, `DamagedFilesTest`, `SharedTableTest`, `TornLogTest` with `Faults` | Stricter: the old case stays beside a new one |
| `DroppedTableStoriesTest` | Stricter, by two acts. Each seed now plays another order |
| `ExpiryWeekNightsTest` | It waits up to a minute more, for a stricter result: exactly version 8 |
| `TrustNightsTest` | Stricter. Without promtool, which CI fetches, its old assertions run before it is skipped |
| The audit's `check_cluster.py`, `move.py`, `tables/run.py` and `tables/writers.py` | Stricter. The last one's author did not run it |
| The simulator's `NO_CASCADE` and `ERASED` | Stricter: each excuses less |
| `LeaderClockTest`, `TableDirectoryTest`, `RolloutTest`, `LostSnapshotTest`, `RelayWithoutOriginsTest`, `StandbyTakeoverTest`, `StandbyRulesTest`, `CallerWatchTest`, and the other helper classes | No expectation changed |

## Later changes

These were read up to 05f643a4.

| Test | Verdict |
|---|---|
| `FastClockTest` | As strict across a reboot, which deleting the note stands for. Within one boot the origin now rightly starts, and only `DowntimeTest` shows that, with no real process |
| `NamedTablesRecoveryTest` | As strict. It wants the same refusal, with the table named. A whole restore now leaves that dropped table out, which `DroppedTableBackupsTest` requires |
| `NamedStandbyTest` | Stricter on the wait: the follower must outlast the outage, and give the primary's answer. It no longer passes through the refusal of a table that is in use |
| `Storm.heal`, `Cluster.awaitProgress`, the counter's script, the wait of `write` | Mended |
| `TablesTest` | **Still less strict.** The cap goes from 1 to 0 and back to 1, so the test passes if both changes are lost. It should end on another cap than it was created with, and check which. It has since been changed to end on a cap of the other kind |
| `builds-match-their-model.py` | It follows the manual's new rule for offsets beside a cut. Its jobs spare a few more rows, where the manual names no winner |
| `SizedNodesNightsTest`, which is new | Now an expected failure, for an open bug. Any exception satisfies it, so it checks nothing else meanwhile |
