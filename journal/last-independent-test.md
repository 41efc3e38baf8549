# The last independent test of 0.5.0

Someone who wrote none of the product tried the changes that nobody else had tried, on real processes and five cores of a busy machine.
The scripts are in `known-issues/src/test/leads`. Each ran once unless a count is given.

## Finds

| Find | Cause | State |
|---|---|---|
| After a rollback, `revert` silently gave tags the rolled-back build's values, if the restored version's time had left the past | The rollback then counted as a build, but one that no change could have hidden | Mended: it names them. `revert_after_old_rollback.py` |
| On a standby that had taken over, `revert` silently undid a build or a rollback that `follow` had copied | A copy is stamped where it was taken, and not where its job read | Mended: it names them. `revert_on_a_standby.py` |
| In a table of keys with no tags, `revert` left deleted and added rows, named none, and exited with 0 | Rows were named only through the tags that differ | Mended. `revert_of_bare_keys.py` |
| A bad writer that sent the old value again during a job hid the job's, and `revert` did not name that row | The same. This was found by reading, and its script was first run after the mend | Mended. `revert_of_a_replayed_value.py` |
| `publish --merge --id`, run again after another build changed one of its rows, is told that the id has other rows | With no write since the cut, the export comes from the newer version | In [known issues](../docs/known-issues.md). Nothing is lost |
| A list that repeats an id refused a whole build | | [A newcomer's trial](newcomer-trial.md) had just found and mended it |

The first was met by accident, in a test of late rollbacks, and its control failed too. The next three came from reading around it. All four scripts hold on 3c796f84.

## What held

| Script | Tries | Result |
|---|---|---|
| `long_log_model.py` | Builds, merges and rollbacks a million changes late, with erasures and deadlines, while origins are killed and emptied, also in mid-copy | Five seeds of 6 to 8 million changes. One was placed, and two ended in a restore. Six rollbacks followed a roll |
| `past_after_late_rollback.py` | Old cuts, reads of the past and a revert across a rolled snapshot | Also placed. `--aged` showed the first and third finds |
| `drains_under_faults.py` | Drained sidecars and agents are killed, stopped, paused and emptied, beside killed leaders, a rollback and an adoption | Four seeds, 67 drains, the last on 3c796f84. Two hosts were once away together, after one's third restart. The guarantee then excepted that, and no longer does |
| `tight_start.py` | Starts behind a long log with room for 1.12 tables | With one table. Of two, the smaller claimed room for its next version and the larger never loaded. The manual says that small tables do so |
| `slow_disk.py` | Restarts on a disk of 0 to 5 operations a second, with other slices | No dump was wrong, but nothing shows that a read of the log timed out. A host whose disk hung as it loaded its checkpoint stayed unready until the disk returned |
| `small_heaps.py` | `publish`, a merge, `backup`, `restore`, `follow` and `export` of up to 640 MB, in a heap of 256 MB with 64 cores claimed | JSON Lines only |
| `merges.py`, `list_columns.py` | Deadlines, odd bytes, rival merges, and nine kinds of column in 14 layouts | All but the two above |
| `embedded_port.py` | The library's jar beside a sidecar, callers that never read, and a port that closes and reopens | Without TLS |
| `first_stamp.py` | A broker that loses what a job read, before a restore or a takeover | Each of four first connectors asked, with and without `leader_epochs`, and none did without the loss |
| `hosts_in_line.py` | 22 hosts of 64 tables lose their relay, so that about 380 links wait. Then freezes, restarts, a large write, a build and a rollback | Also with half of the hosts on 0.4.1. It has one origin, and never reaches the limit of 2,000 fed links |

A sixth seed of `long_log_model.py` had a build refused with `base_replaced`. Its cut came within a second of a rollback going live, and probably before. The script now waits for that, and the seed then held on 3c796f84. So did `hosts_in_line.py`.

No restore was larger than 640 MB, and no log longer than 8 million changes.

## The record check

`audit/chaos` gained mutual TLS and power cuts. With both and a standby, seed 401 held on 93f454c0: 67,155 reads and 59 faults.
Kafka and regions would each need a model or a network of their own, so [its page](../audit/chaos/README.md) names the scenarios that have them.
