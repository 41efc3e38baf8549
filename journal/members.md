# Changing the origins while they run

## The problem

Members were ranks in a fixed list. Going from three to five needed a new cluster and a reload of every host, and a dead origin could not be removed, so no second one could be restarted.
The safe start's proof assumed that list, and an old disk holds an old one. [The internals page](../docs/internals/consensus.md#members) describes the result.

## One voter at a time is not enough

The plan was plain Raft's change of one voter, and a start that hears n - majority + 1 of the newest set that anyone reports. The model refuses that for even n.
Of a, b, c and d, the leader a removes d. That commits on a and b alone. Then b returns with an old disk and asks c and d, which is enough of four. Neither knows of the change, and the three elect away a's commits.

| Option | Judgement |
|---|---|
| Hear every peer when n is even | Four with one dead could restart nobody. It also misses an election that a and b hold under an uncommitted set |
| A set counts once it is applied, as in etcd | Raft here keeps no exact commit index on disk |
| **Both majorities, in two entries** | One more round trip, during which writes go on. A majority of any set then knows of the next |

The commands still change one voter at a time.

## The model

`consensus/model/check all`, with two terms and two candidacies. Member 0 may return with any old disk. Anyone may stand, voter or not.

| Machines | Changes | Rule taken out | States | Result |
|---|---|---|---|---|
| 4 | 4 to 3 | Both majorities | 3.7 million | A commit is lost |
| 4 | 4 to 3; 3 to 4 | None | 29.7; 31.9 million | Safe |
| 3 | 2 to 3 | The newest set, not its own | | A commit is lost |
| 3 | Any two, from 3 voters; from member 1 alone; adding or removing the others, from member 0 alone | None | 21.1; 12.9; 6.4 million | Safe |
| 2 | 1 to 2 | No disk from when it was alone | | Two leaders in a term. This is the stated assumption |

With two changes it found a fault that we had not foreseen. A member that has forgotten hears that it is now the only voter, and so asks nobody else. It has forgotten an election that it held with the last to leave. It now waits for that one too.
Two changes among four machines did not finish. The model has no learners' addresses, introductions or snapshots, and never mixes changes with an abandoned history.

## What Raft's simulator found

A third of its seeds now change members among six machines, which are emptied and used again under their names.

| Found | Cure |
|---|---|
| A log that is being refilled passes through old sets. Two such members started on each other's word, and one that had once been alone elected itself | The ballot keeps the newest set's number, answers state it, and no start rests on an earlier set |
| An old disk met all its peers of that time, removed, emptied and waiting to be added. All answered, so it started, though it had been told of a later set | A set that is introduced as committed counts as above. Only a member that has a leader says so, or a disk of an abandoned history could block all starts. If no present origin reaches any of them, it remains an assumption |
| A removed member that knew only "b is about to be alone" brought an emptied b back to that time | b waits 250 ms and heeds any later set. The rest is the assumption on origins that were once alone |
| A learner's log was the best, and named no voters yet, so no set was ever enough | Such a log gives a floor and no set |
| A set from a lost branch was remembered for ever | It is forgotten once the member is level with a leader |

Our first thought was that only voters' logs make the floor and only voters stand. But a voter that has appended its own removal, or an incoming one that lacks its promotion, can have the only log that reaches the floor.
Letting anyone stand after a second removed all those cases, and the model had allowed it anyway.

## Smaller choices

| Choice | Instead of | Why |
|---|---|---|
| Founders are in no log | Logging them in the first entry | A cluster that never changes behaves as before, and its `--peers` can still move an origin |
| The log's address and that of `--peers` are dialled in turn | One of them wins | Flags are out of date after a move, and the log is after a restore of all disks on other machines |
| `--join` only learns the log id, from a route that needs no leader | Fetching the catalog | After a power cut the others wait for the emptied origin, and have no catalog |
| Any origin plans a step, and the leader takes it only if the set's number follows its own | Sending the operator to the leader | One URL is enough, and a repeat does nothing |
| The writer's line names the origins | Polling | An idle writer learns before the last origin that it knows is gone |

## On real processes

One run, on a machine with a load average of 100 to 145 on 32 cores: a relay, a subscriber, 20,000 rows, and one writer that sent 2,000 single increments a second on a schedule.
Ten changes replaced all three origins that the writer was told of, through five and down to two. All 162,026 writes were confirmed and counted once, and the subscriber did not reload.

| During | Longest wait of a write, ms |
|---|---|
| No change | 63 |
| Each of five additions | 75 to 135 |
| Each of five removals, all of the leader | 50 to 158 |

`benchmarks/members.sh` replaces all three origins under 2,000 changes/s. In one run of 7ac40321 on 32 idle cores, the longest wait was 60 ms.
The audit's `members-calm` 1, `members` 2 and `regions-members` 3 passed after the changes to elections and pacing. `members` 2 had first failed while a simulation shared its four cores: a publish ran out of time four times.

Another run went from one origin to five and back to another one. It included a publish, a dead origin's removal and return, a move, an emptied disk, and a restart of all with one emptied. It lost and doubled nothing in 169,240 increments.

`bin/rig sim --members` passed seeds 1 to 1,000, also on 07fe4837, and `consensus/model/check all` ran to its end, in 50 minutes on a busy machine. `MembersScriptsTest` now has the wait for the last to leave, which only the model showed.

A third run had TLS. `write --follow` and a subscriber knew only the first origin, which was removed, as were the other two. All 184,200 increments counted once, also after the subscriber restarted.
All origins then went back to copies from an earlier set, whose voters had since been removed. They came up as that set. The subscriber kept its rows until `adopt`, and then matched them.

## Who learns the new origins

| Option | Judgement |
|---|---|
| Long-running commands poll `/v1/origins` | An origin can be added and the last known one removed between two polls |
| **Each answer names them in a header** | Every caller learns with no request of its own, and plain HTTP clients can too |
| A subscriber always falls back on the origins that it remembers | It would hide that its flag was pointed at another cluster, which is down |
| **It does so only to reload, or to learn that its table was dropped** | `check` goes on warning of the flag |

## Still to do

- The check that the new majority has every table is made before the change, so a publish that commits in between can be on fewer disks for the moment that the rest take to fetch it.
- No simulator mixes changes of members with all origins going back, or moves an origin.
- A writer now takes a set with a lower number, as after all origins go back. No test shows that.
