# An attempt to break the verdict on a version

The tester had not written the code, and wrote the first attacks from the manual alone. The faults below were then suspected from the code.
`known-issues/src/test/rollouts/recordlib.py` runs origins, a relay and embedded hosts under 10 to 50 writes a second. Each host prints every review,
and every read's version, position, staleness and six rows.

## The promises that the record is held to

- A read shows one build, and exactly the changes through its position. Within a process, version and position never fall.
- No host serves a version that it vetoed or was not asked about, or takes one after it has heard of its halt or rollback.
- Staleness covers the first acknowledged write that a read lacks, and the time since a later version went live.
- Once faults are healed, a host that has vetoed nothing is ready, and ends on the last build if that fits.
- Apart from the record: an erased row leaves every disk while a rollout stands still.

## Found and mended

Each has a story in `UndoneVersionStoriesTest` that failed before its fix. The second and third also failed on real processes, as `restart-after-rollback-stays-unready`.

| Fault | Cause | Fix |
|---|---|---|
| A starting host said "version 2 is halted", was restarted with no source, and served version 2 | The note takes news only from a confirmed catalog, once a table is loaded. The catalog's own save waits about 10 s | A catalog that changes which versions are undone is saved at once |
| A host went from its checkpoint around a halted build to the rollback. Restarted with no source before its next checkpoint, it stayed unready | The note held the steps 1 to 2 and 1 to 3, and it retook the first | A note keeps only the steps that lead to its last, also when an old one is read |
| With every origin down, a host whose checkpoint was undone stayed unready beside a relay that had the right version | Its stage waited for an agreed digest, which only origins give | It takes the snapshot, which its manifest vouches for, as a new host does |
| A host dropped a rolled-back table for room, and vetoed the rollback. It kept the old checkpoint, with any rows erased since, until another build | Only a newer checkpoint replaced one, and it had no rows to write | It deletes the checkpoint once the origins' log has passed it |

## What held on real processes

| Attack | Reads |
|---|---|
| `random_rollouts.py`, seeds 1 (before the fixes) to 4: holds, pauses, vetoes, queues and rollbacks, with three origins, kills, freezes, and two hosts at their cap | 367,000 |
| A rollback of a rollback, paused and then vetoed, while hosts return from three different moments | 26,000 |
| Hosts frozen in mid-review until after the rollback | 9,000 |
| New and cramped hosts that review a build as it is rolled back; that rollback is then vetoed | 30,000 |
| Restarts with no source after a rollback, beside a relay that missed it, and after a vetoed rollback | 36,000 |
| Folders of 0.3.0 after a rollback, a vetoed rollback, and a halt with a paused successor | 52,000 |
| An erasure under a halted build, a paused one and three queued, with a host on a retired version; and under a paused rollback | |

One host of 0.3.0 was killed 4 s after a rollback, before that release had saved the news. Upgraded and with only a relay that had missed it, it served the rolled-back version
with unknown staleness. Nothing on its disk could have told it.

With the fixes, 40 seeds of `rig sim --rollouts` pass too.

## Wrong alarms, all in the new scripts

- The checker took a version for undone after its rollback had itself been halted.
- Seed 1 ended on a build that did not fit two hosts, and they said so. Seed 2's last build was withdrawn by a veto during a pause, as the manual says.
  The script's ending now gives room and settles the rollout first.
- The erasure seemed late when a day passed in two minutes: the leader rests 30 real seconds between cuts. The script now uses a retention of 5 s, which shortens that rest.
- It seemed late with a lone origin, which does not believe a step of its clock.

## Not tried

Cuts of single links (sources were killed or frozen instead), tables over 30 MB, full disks, and 2,000 changes a second.
The search for an erased row finds only bytes that were stored uncompressed. By the code, a host that is stuck at its cap before an erasure keeps the row in memory and in its checkpoint.
`check` warned only that it was behind.

## Overdue erasures

`check` now compares each node's reported position with the times of erasures. Those times were forgotten when the log dropped them, a day before they were due.

| Option | Result |
|---|---|
| Go by the node's staleness | It can be unknown, and does not say when the erasure came |
| Keep only the last erasure's time | With daily erasures, none would ever be overdue |
| Keep each hour's span until it is due, and the last one that is | Chosen: about 25 more spans, and no new field |

Two tests in `ErasureDelaysTest` failed before. They use a pretend fleet, and no real host was held at its cap for this.
Times that an earlier release had already forgotten do not come back, so a host that was stuck by then is named only after a later erasure.
