# Changes of origins, and the loss of a whole role

No recorder on real processes changed the members, or restarted hosts while a whole role was down. [The audit](../../audit/README.md) already had the load,
the model and the faults, so it gained six scenarios, and no second tool was written. The machine was at a load of 60 to 130 on 32 cores: no time here is a benchmark.

No write was lost or doubled, no row was wrong, and no staleness was understated. Two faults made a host wait 30 s where the manual says that it is ready at once.

## Runs

These ran on da560d3a, and all passed.

| Scenario | Seeds | Changes | Reads | Faults | Also |
|---|---|---|---|---|---|
| `members` | 220 to 222 | 252,506 | 90,418 | 35 | 26 changes of origins |
| `members-short-log` | 400, 401 | 198,241 | 54,553 | 38 | 19 changes of origins, 189 erasures |
| `members-calm` | 100 | 43,069 | 16,831 | 0 | 5 changes of origins. Status reads that the recorder had wrongly made of new origins were taken out of its record |
| `no-relays` | 102 | 110,535 | 26,236 | 20 | 3 rollbacks |
| `stand-ins` | 301 | 34,755 | 68,557 | 15 | 58 to 72 of 124 hosts in line |
| `no-origins` | 101, 600, 601 | 212,312 | 83,197 | 72 | 32 starts with no origin |

Seed 300 of `stand-ins` passed too, but proved nothing of them: with 84 hosts and 8 Mbit/s nobody waited in line. `line_formed` now fails such a run.
Seed 200 of `members` stopped on a mistake of the recorder, which waited for a removed origin to be ready.

Each passing record gets five to seven planted faults, and all were found. One was also planted in a running cluster: all three origins went back
to disks from 3 s before. `saved_once`, `right_answers`, `in_order` and `honest_staleness` each failed.

Two stories were played by hand, and held. With one of five origins frozen, another was removed and added again, and the thaw changed no member.
All three origins were replaced under a held rollout, with no relay, and then all killed: the hold, a silent host, an erased key, a named writer's number,
a running `write --follow` and a rollback to the first version all survived.

## Finds

Both showed as times in the record of `no-origins`, whose check allows the 30 s. The tests of a start with no origin had stopped the writers first.
Under load, the origins die with changes past their last tick and their last digest.

| Fault | Cause | Cure |
|---|---|---|
| A host whose first state was already at the head waited 30 s, and then had unknown staleness. That was a checkpoint written during the outage, or a snapshot that was rolled forward for a review | A tick counted only if the table had passed its position in this process | It also counts if the table is at the primary's head, with its chain |
| A host that had missed a version staged its delta, waited 30 s, and served the version before | A delta needs an agreed digest at a position that the stage passes, and none was to come | A host that is not ready takes the snapshot, as one on an undone version does |

For the first, the host's own head and chain are not enough: its disk may hold a history that the parent lacks. Making it ready without a tick would have left its staleness unknown.
`SubscriberStoriesTest.withEveryOriginDown…` has a test for each.

**The second is not wholly cured.** With both cures, on ce3ce5dd, one of 11 hosts in `no-origins` 910 staged the delta and waited 30 s. It was on an old disk, the origins were frozen,
and its primary was a relay that had restarted in the round before. It never changed to the snapshot, as a host beside killed origins did in the next round. The cause is not known:
a guess is that `nothingFresherInReach` stayed false. In that run a host with an empty disk also vetoed its wave's version, and took the live one only once the origins were back.
`members` 900 passed on that commit, and `power` 1 and `no-origins` 800 with the first cure alone.

On 07fe4837 we could not bring that wait back, and changed nothing. Seed 910 ran for twice as long with the origins frozen in every round, and passed a check that [now allows 25 s](../changed-tests/start-without-origins.md).
Its logs show a host on an old disk dropping the delta for the whole version. `StartWithoutOriginsTest` passed 120 seeds of such starts, half of them after a relay's restart. It was not run on the old commit.

## Not checked

- Clusters of one, six or seven origins, and two changes of members asked for at once.
- Changes of members with TLS, host names, regions, Kafka, `follow`, power cuts, or full or damaged disks.
- Two of five origins empty at once, and all origins going back to old copies after a change of members.
- How fresh the hosts in line are, and a stand-in that sends wrong bytes. Their rows and stated staleness are checked.
- A start with neither origins nor relays, `pause` and `resume` under faults, and hosts at their memory cap.
