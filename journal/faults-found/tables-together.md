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

## Watchers, caps and damage

A second tester, who wrote none of the product, took up what the first had not tried. The new `watched` scenarios have an embedded bidder with three Java watches of each table,
traffic that is silent and floods by turns, and a Java `Writer`. The watches' code was read first, to choose sizes that make them rescan and start over.

All of a run shared 4 cores of a busy machine, with `-XX:TieredStopAtLevel=1`. So it saved only 100 to 400 changes a second on average, and the pacing of batches was met only in short floods.
**No write was lost, doubled or reordered, no read or watcher had a wrong row, and no staleness was understated.**

### The promises

[The audit's page](../../audit/tables/README.md#promises) says where each is stated.

| Promise | Check | Outcome |
|---|---|---|
| A saved change is never lost or doubled, and keeps its deadlines | `saved_once` | Held |
| A `Writer` keeps its order through pacing, a rate limit and lost leaders | `in_order` | Held |
| A read is one version at the end of one write, in every language and slice | `whole_states` | Held |
| A small build replaces just its rows, and a rollback keeps every change and erasure | `whole_states`, `published_once` | Held |
| At each `Synced` a watcher equals a view, through builds, rollbacks, expiry, reloads and repairs | `whole_states`, `watches_join_up` | Held |
| A listener hears each change of its slice once | `heard_once` | Held |
| No process goes back | `never_back` | Held |
| Staleness is never understated: of views, attached readers, watches, and on an old version | `honest_staleness`, `honest_old_version` | Held |
| With one node at fault, the others show a change in 5 s | `goes_on` | Held, in the few rounds with one fault |
| No tag expires early | `true_time` | Held |
| A tag stays only briefly after its deadline | `true_time` | **Missed** the audit's 1 s in seed 9107 |
| No version is served unreviewed or vetoed | `serves_reviewed` | Held |
| Damaged memory fails reads, and is repaired | `whole_states`, `recovers` | Held |
| Only damage is called damage | `right_refusals`, `never_diverges` | **Broken** twice |
| A host stays ready | `stays_ready` | **Broken** by an embedded agent out of heap |
| A host at its cap recovers, and gets its table back if the next does not fit | `recovers` | **Broken** in four ways, of which two remain |
| A rollback within an hour downloads nothing | None: seen in a host's log | **Broken** |
| A certificate reaches only its tables, and a dropped table leaves every disk | `keeps_to_grants`, `recovers` | Held |

### What they found

| What | Cause | Outcome |
|---|---|---|
| An agent dropped its rows for a rollback that did not fit after all, and stayed unready | A failed try did not count while views held memory. In a shared file they always seem to, for a second after a replay | Mended: the try waits for the dropped rows, and then always counts. `WayBackTest` |
| That rollback never got a snapshot that would fit, though the table had shrunk | Only a served table notices its peak, and a rolling version is a stage | Mended: any version's peak makes all due. `SubscriberNightsTest` |
| A rollback to the served rows failed, and was downloaded | A batch came between opening the stage and its next slice. The stage did not yet follow the table, and knew no hash chain | Mended. `PreviousVersionTest` |
| A wider slice counted as a repair of corrupt memory | It is loaded as a repair is | Mended. `SliceStoriesTest` |
| An embedded agent refused its own reads for about a second after running out of heap | Its reload takes the shared file over, so the old table is freed first | Not mended. In the manual and [known issues](../../docs/known-issues.md) |
| Attached readers say `diverged`, and not `not_ready`, while their agent has dropped its rows | The file has one mark for a shard that refuses reads | Not mended. In the manual and known issues |
| The first fix made an agent wait for ever before a later try | It waited until no view held memory. An agent retires its note every 10 s, and attached views are given 10 s | Mended: only the process's own views count there. `WayBackTest` |
| A table that had filled its cap with rows of 100 KB did not fit again from its checkpoint | Taken to be slabs that lie differently, by more than the 64 KiB allowed for that | In known issues |
| After a restart, a host kept trying a chain that starts before the table's peak | By reading only: a queued build extends the old chain, and the origin forgets the peak with the table that saw it. Why the host did not take the delta was not traced | In known issues. Recording the peak's position in the origins' state should remove it |

The first three all needed a rollback to meet something else. The third passed every check, and showed only in a tally of the nodes' warnings, which is worth reading after any run.

### Their runs

| Commit | Scenario, seed | Faults | Changes | Result |
|---|---|---|---|---|
| 2f448ee6 | `watched-calm` 9101 | 0 | 12,484 | **Failed** by the recorder's own mistake: it kept a dropped table's `Synced` for the next watch. All 43 plants are found in its record |
| | `watched-hosts` 9102 | 24 | 35,684 | Passed. The heap was not full for long enough to fail anything, and now is |
| | `watched-rot` 9103 | 28 | 24,031 | Passed. 36 reads were refused, and watches started over 8 times |
| | `watched-vetoes` 9104, then with three origins | 11 | 33,855 | Passed, with 4 vetoes |
| | `watched-leaders` 9105 | 6 | 26,787 | Passed. A build beside it made each restart take 20 to 35 s |
| | `watched-short-log` 9106 | 18 | 41,586 | Passed |
| | `watched-power` 9107 | 5 | 15,213 | **Failed:** just after a blackout, 46 reads were up to 1.8 s late in their time. Their ticks took 1.4 to 3.7 s, as their staleness said. The manual allows a path's delay, and the check does not. Neither was changed |
| 877e0d14 | `watched-caps` 9109 | 1 | 29,955 | **Failed:** the first two finds, and the sixth |
| | `watched-vetoes` 9110 | 56 | 62,324 | **Failed:** the fourth and fifth |
| | `watched-hosts` 9111 | 36 | 52,198 | Passed |
| | `watched-alone` 9108 | 12 | 40,053 | **Failed:** the fifth |
| a32b8ffe | `watched-caps` 9109 | 1 | 22,436 | **Failed:** the first fix's own fault |
| | `watched-leaders` 9113 | 12 | 23,253 | Passed |
| The same, with that mended | `watched-caps` 9109 | 3 | 58,428 | **Failed** in its third round, on the chain from before the peak. Every host recovered in the first two, and every other check held |

`watched` itself, and the `tables` scenarios with the new checks, have not been run.

## Not tried

Changes of origins, Redis, Kafka, backups, standbys and upgrades, each with these features. Nor a watch of changes only, a watcher that stops for a minute, `adopt` under a watcher,
a full chain of 32 deltas, grants between nodes, or clocks that are behind.
