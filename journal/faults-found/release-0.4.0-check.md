# An independent check of 0.4.0, after its last fixes

A tester who wrote neither the product nor [the audit](../../audit/README.md) listed the promises from the specification and [the guarantees](../../docs/guarantees.md), read the checks,
and recorded real clients against **7285403b**, with new seeds. **All 19 runs that finished passed: no write was lost or doubled, no answer was wrong, and no staleness was understated.**
One more was stopped for lack of time. No check was changed, and no run was repeated.

Each run had 4 cores and `-XX:TieredStopAtLevel=1`. With three or four hosts, small tables and some hundreds of changes a second, it says nothing about scale or speed.

## Promises

| Promise | Checked by |
|---|---|
| A saved change is never lost or doubled, through retries and lost, old or unpowered disks | `saved_once`, `right_answers`, `power_was_cut` |
| Changes apply in order, and a listener hears each once | `in_order`, `whole_states`, `heard_once` |
| A read is one whole version at the end of a write, in every language and slice | `whole_states`, `right_refusals` |
| A version is its build plus just what that lacks. A rollback keeps every change, and neither undoes an erasure | `whole_states` |
| A process never goes back | `never_back` |
| Staleness is never understated, and covers feeds and old versions | `honest_staleness`, `honest_feed_lag`, `honest_old_version`. They count from when a client first knew of a change. Unknown staleness passes, which 1.2% of hosts' reads gave |
| 99% of subscribers show a change in 5 s | **Not checked** for a fleet. `goes_on` held every healthy host to 5 s, in calm rounds and 37 rounds with one fault |
| A node that is cut off keeps serving, and catches up unaided | `honest_readiness`, `stays_ready`, `recovers`, `starts_without_origins`. The first two see refusals, and not reads that time out |
| No relay's fault forces a snapshot load | `no_reloads`, in `relays` |
| Tags expire on time, and sweeps change no read | `whole_states`, `true_time`, which allows 0.1 s early and 2 s late, rounding included |
| A watcher equals a view at each `Synced` | `whole_states`, `watches_join_up`. That a slow one delays nobody is checked only to 5 s |
| An id publishes once, and no vetoed or unreviewed version is served | `published_once`, `serves_reviewed`, `starts_on_sound_version`. That a veto halts the rollout is **not checked** |
| Origins agree on their members, and a silent host stays counted | `agreed_members`, `stays_counted` |
| A host with damaged memory or no heap answers nothing wrong, and recovers | `whole_states`, `never_diverges`, `recovers` |
| A backup restores exactly, and another log is taken only after `adopt` | `exact_backups`, `restores_exactly`, `waits_for_adopt`. Resending after a restore is **not checked** |
| A certificate reaches only its tables | `keeps_to_grants`, over HTTP |
| A dropped table leaves every disk | `recovers`, by files' names. It cannot see [deleted files that an origin keeps open](../../docs/known-issues.md#smaller-ones) |
| An interrupted `write` counts once | The scenario `rerun`, weakly: it had one interruption |
| Kafka, `write --follow`, standbys, upgrades, regions, stand-ins, wrong clocks, a corrupt origin, another cluster's address, erased rows leaving the disks | **Not checked** |
| Refreshes, reconnections and switches of a large fleet | **Not checked** |
| A host at its memory cap recovers | **Not checked.** `watched-caps` is known to fail |

## Runs

| Scenario, seed | Faults | Changes | Reads | Rollbacks | Outcome |
|---|---|---|---|---|---|
| `watched` 52801 | 14 | 30,510 | 28,078 | 3 | Passed |
| `members` 52802 | 10 | 66,716 | 27,263 | 0 | Passed |
| `power` 52803 | 13 | 49,648 | 12,591 | 1 | Passed |
| `watched-leaders` 52804 | 24 | 34,970 | 33,134 | 7 | Passed |
| `tables` 52805 | 13 | 53,962 | 23,347 | 5 | Passed |
| `no-relays` 52806 | 25 | 84,179 | 20,168 | 1 | Passed |
| `erasure` 52807 | 18 | 63,952 | 17,635 | 4 | Passed |
| `no-origins` 52808 | 32 | 66,912 | 23,222 | 1 | Passed |
| `watched-vetoes` 52809 | 49 | 114,233 | 49,528 | 27 | Passed |
| `members-short-log` 52810 | 17 | 89,095 | 26,551 | 8 | Passed |
| `relays` 52811 | 18 | 61,251 | 19,375 | 0 | Passed |
| `watched-calm` 52812 | 0 | 11,766 | 12,260 | 0 | Passed, and found every planted fault |
| `calm` 52813 | 0 | 16,456 | 6,413 | 0 | Passed, and found every planted fault |
| `restore` 52814 | 5 | 18,607 | 7,960 | 1 | Passed |
| `disks` 52815 | 6 | 41,384 | 12,434 | 0 | Passed |
| `watched-rot` 52817 | 28 | 29,086 | 23,186 | 6 | Passed |
| `origins` 52818 | 11 | 30,568 | 13,204 | 0 | Passed |
| `rerun` 52819 | 7 | | | | Passed |
| `origin-reads` 52820 | 4 | 17,505 | 8,296 | 0 | Passed |
| `deploy` 52821 | 8 | | | 2 | **No verdict.** Stopped after 184 s, still making progress, with the machine at a load of 180 |

The nodes' warnings were tallied too. Two known issues showed: a delta that cannot be staged after a row lost all its tags, and the warning as a table is dropped.
In `erasure`, all three origins also warned `No chunk of … for 30 s` about one manifest, and one still asked for it 70 s after it began.
That began as the leader was cut off, just before it restarted on an old disk. So it is taken to be a hold on a transfer that only that origin had, which was not confirmed.
Later publishes and rollbacks succeeded, and every origin's export was right.
`UnfinishedPublishStoriesTest` has since reproduced those warnings by that cause. They stop nothing, and the hold lapses after ten minutes.

## A second reading of changed tests

These are all the edits to tests from f1dbef32 to 7285403b.

| Change | Verdict |
|---|---|
| [The audit deletes its ballast when power returns](../changed-tests/ballast.md) | As strict. `strike` never gives a node a full disk and a power cut in one round, so only a fault that had already ended is removed. `power` passed here with a new seed. Seed 1 was not run here |
| `SubscriberTablesTest` looks for a dropped table's open files | Stricter. No race was found: the files close before the listener hears of the drop, which the test awaits |
| `RetentionTest` replays an earlier release's sweep | Only an addition |
