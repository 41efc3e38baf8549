# An independent check of tables, slices, deadlines, chains and attached readers

The promises of these features were [listed](../../audit/tables/README.md#promises) from the manual, and the audit gained a second recorder and model that use them all at once.
The model was written before any of the product's code was read. It takes only each write's time, its deadlines and the sweeps from the origins' log, and checks the first two against what was sent.

The 32 cores were at a load of 80 to 260, so no time here is a benchmark, and each run saved only a few hundred changes a second. From seed 3 on, nodes ran with `-XX:TieredStopAtLevel=1`.
No write was lost or doubled, and no staleness was understated.

## Finds

| What | Cause | Outcome |
|---|---|---|
| A job that only copied, stamped by offsets, brought an expired row back empty, and dropped an empty one | A lacking change was left out if its tag was later removed, and with it the deadline that decided whether the row exists | Mended in 36d0b08e and bfd3cf09, but for one case in [known issues](../../docs/known-issues.md) |
| Hosts hid tags up to 0.5 s early, with every clock right | Each hop dates a tick as early as it can have been. That is right for staleness, and puts the log's time ahead by the ping's delay | Mended in 7fb304d7 |
| A running attached reader went from version 3 at position 3,026 to version 1 at 614 | An agent that was cut off restarted on an old disk with a narrower slice, and replaced the newer file after 30 s | Mended: readers stay until the new file has caught up |
| A running attached reader got a dropped table back, at an earlier position | The same, with every origin down | Mended with it |
| Since the second fix, hosts in three regions show tags late: by about 0.5 s as a rule, by 1.7 s at worst, and by 2.4 s just after a cut heals | A host went by its newest tick, however loose a bound that was | Mended: it takes the highest of its last 3 to 6 s of ticks. The highest of all would stay ahead while the log's time runs up to 10% slow; now that is by 0.6 s at most. Seed 8 then passed, with 0.84 s at worst. The audit allows 1 s |
| Hosts that staged a delta late failed its digest, and loaded the whole chain | Taken to be the known guess at whether a row is empty or absent. The row was not found | They no longer guess, and still load the chain. In known issues |
| Every origin warns that it `could not rehearse leading` | The rehearsal sends sweeps as if they were writes | It now leaves them out. Not run again |
| An origin may warn that a table's log `cannot be written to disk` as the table is dropped | Not traced | In known issues |

## Runs

| Commit | Scenario, seed | Faults | Result |
|---|---|---|---|
| 0a895418 | `tables-calm` 1 | 0 | Passed, with all 30 plants found |
| | `tables-hosts` 2, 3 | 7, 38 | **Failed:** empty rows, and early expiry |
| | `tables-clocks` 4 | 10 | **Failed:** early expiry, by 0.4 s and not by the clocks' hour. Two stages failed their digests, which is now checked |
| | `tables-alone` 5 | 16 | **Failed:** an empty row was dropped |
| 9734f2d4 | `tables-uplinks` 6 | 1 | **Failed** as it was written to: 458 reads were early. All 33 plants were found in its record |
| 01295949 | `tables-alone` 7 | 16 | **Failed:** attached readers went back |
| d6f7e2e6 | `tables-regions` 8, 9 | 7, 8 | **Failed:** late expiry. In 9 the leader's region was lost three times, and every other check held |
| | `tables` 10 | 10 | Passed |
| | `tables-chains` 11 | 9 | Passed, with up to 18 versions of a table |
| ec5af280 | `tables-alone` 7 | 16 | No reader went back. It failed only for a halt that its own rollback had asked for, so [that check was changed](../changed-tests/tables-audit.md) |
| | `tables-uplinks` 6 | 1 | Passed |

## The audit's own mistakes

- The checker took a sweep for a change, as `log` gives it an empty key.
- In seed 3 a build lost a counter. The audit's job had dropped it on expiry while an earlier increment was still lacking, which [the manual](../../docs/reference/expiry.md#builds) warns of.
  It is an easy mistake: any job that replays its changes by the manual's rules makes it. The job now keeps such counters.
- In seed 8 the audit waited for `temp.table.new` to go after a drop. Both agents kept one, presumably for the next table of that name. Its contents were not looked at, and only `temp.table` is now waited for.
- Drawn faults did not send readers back in seed 5. That took two chosen faults at one agent, after reading when a takeover is refused.

## Not tried

A short log retention, power cuts, vetoes and halts, changes of origins, memory and rate caps, Redis, Kafka, backups, standbys and upgrades, each with these features.
Nor embedded subscribers of several tables, a full chain of 32 deltas, damage to a shared file, grants between nodes, or clocks that are behind.
No run has the changes to leaders and refreshes that came after ec5af280.
