# Faults found in the replica

| Found by | Fault | Cause | Now |
|---|---|---|---|
| `rig fleet`, final tables | 1 subscriber in 20 had "wrong contents", by exactly one row | The status's row count was posted after the step that reads already showed | The count is part of the state that a view pins |
| `rig faults`, `rot` during a rollout | One flipped byte in one subscriber withdrew a good build from the whole fleet | Merging a tag edit baked the rot into the staged row while the kept digest was still right, so the delta's mismatch was blamed on the version | Only a snapshot that fails its own digest accuses a version; `rotUnderADeltaDoesNotAccuseTheNewVersion` |
| `rig sim --seed 5785` | A restarted subscriber never loaded | It began the snapshot named by a remembered catalog, the log was then replaced, and the staging was kept because the version number was the same. One chunk was damaged and gone everywhere, while the download counted as complete and so never as stalled | A staging ends with its log, and progress counts staged chunks |
| `rig sim --seed 6763` | A subscriber went back from position 514 to 344 | The log was replaced while it staged a snapshot of the old one. The switch then took "the origins offer another log" for an adoption, and skipped the replay | Whether a step continues the served history is fixed when it is planned, and it ends if that changes. The fix above it also hid this seed, so this one was proved on the older code |
| `rig fleet`, dropped offsets | A thawed subscriber waited 15 s for a snapshot that was gone | It planned from an old catalog, and work under way was kept | A transfer that has brought nothing is dropped as soon as the catalog replaces it |
| The 10 GB run's log | "Could not write a checkpoint: the download was closed", and the whole table was then compressed again | The switch closed the download before its last chunks were synced | It stays open until they are |
| A bug planted in the replay | A snapshot's replay was served before any digest covered it | Snapshots were checked at their own position only | Beside a table that follows the log, a replayed snapshot waits for an agreed digest, as a delta does |
| Writing the simulator's reader | For one turn of the loop after an adoption, health gave the old log id with the new position | Facts were posted in the step after the switch | They are posted in the same task |
| `SubscriberStoriesTest` | "The log cannot be written" stayed for ever on an idle log after the disk healed | The write was retried only with the next batch | It is retried on a timer |
| Reading `Routes`; held by `SubscriberStoriesTest` | Restarted between a delta and its next checkpoint, a subscriber downloaded the snapshot (10,775 bytes in the story, now 0) | The delta and the log on its own disk were priced as downloads. On a fast disk the log was replayed before the first chunk came, which hid it | Routes are priced by what is left to download, and after a restart the disk is looked at first |
| Reading `Checkpoints`; the same | The delta on disk was deleted if the checkpoint took over about 4 s to load | Only what this process had fetched was retained | Everything that the catalog names is |
| Reading `Checkpoints`; held by `PlanningTest` | With the origins lost soon after a refresh, the only copy of the served state stayed in memory for up to 7.5 minutes a GB | The long wait after a delta counts on the delta and the log being usable after a restart | Another history on offer cuts the wait to about 10 s |

## Bugs planted to test the simulator

Each was compiled over the product and run against seeds 1 to 40.

| Planted | Seeds that failed | By |
|---|---|---|
| A tick counts from its arrival | 40 | `HONEST_STALENESS` (39), `NEVER_BACK` (1) |
| The replay drops each batch's first change | 16 | `RIGHT_ROWS` |
| Another log is loaded without `adopt` | 3 | `ONE_LOG` |
| The scrub does nothing | 1 | `RIGHT_ROWS` |

The last is caught rarely because a hot row is soon changed again, which gives the rot away without the
scrub. A story test holds the scrub on an idle log.
