# The record check

**The problem.** The audit's scenarios strike in rounds, and each has only some kinds of client. A second load and checker had all of them at once, and had found four bugs in 0.4.0.
But it lay outside the repository, untyped, and no longer fitted the interfaces, so nothing had checked a record of 0.5.0.

## What was done

It is now [`audit/chaos`](../audit/chaos/README.md). It stayed apart from the audit's other checks, as its model knows more: `unerase`, kept hourly builds, jobs' corrections under stamps by offsets, and several histories of one table.
Merging the models would have meant judging each old scenario anew.

To show that it is as strict, both checkers read the same two records. Their counts were equal, and so were their findings, but for the first rule below. It catches all 54 of the old planted faults, and those for its new checks.

| Change | Why |
|---|---|
| A feed's change may be logged as one that does nothing | 0.4.1 leaves out a backlog's changes to erased keys. The check allows it only if another writer erased that key, the feed had not proved itself past that, and the offset is set aside |
| A failure of the load itself fails the run | It was only a note |
| The run waits for each pipeline's last build | It could end while a build was starving |
| Drains, placed tables, floods and a sliced crowd | They are new |

A wrong guess: a run with a short retention and a return to old disks showed 7,840 lost writes. The load reads the log from its start after such a return, and that was gone. The command now refuses that pair.

On four cores, builds starve behind the load, and a run has five to fifteen. Running all of it under `nice` gives more, as a build then weighs as much as the rest of its origin.

## Runs for 0.5.0

Each ran for two and a half to four minutes on four cores of a busy machine, with its own seed. Every promise held in these.

| Commit | Seed | What was special | Reads | Saved writes | Faults |
|---|---|---|---|---|---|
| dd1b4a1a | 103 | Failed only by the harness's race at the end | 70,590 | 10,561 | 96 |
| 297a8b84 | 104 | 16 builds | 76,739 | 17,351 | 66 |
| 0f47c2f6 | 105 | Floods | 28,892 | 793,288 changes | 24 |
| 815ee0ea | 106 | A log of 12 s | 63,633 | 12,409 | 65 |
| 31ed5816 | 107 | An upgrade from 0.4.1 | 67,909 | 13,729 | 34 |
| 12f69fed | 108 | | 77,649 | 13,185 | 69 |
| 7d471a52 | 109 | Hosts with no room for two tables, and 9 drains | 29,007 | Not noted | 58 |
| 096e5070 | 110 | | 46,780 | 7,773 | 73 |
| 8b49c050 | 111 | Four table servers | 63,596 | 7,603 | 61 |
| 2236dd15 | 113 | Planted faults: 51 caught, and no place for the 6 that need a kept build | 46,441 | 6,840 | 76 |
| daded6cf | 114 | Four table servers, and builds of a placed table | 24,208 | 2,672 | 43 |
| b9257e99 | 201 | Eight cores, as for the next two | 131,470 | 525,139 changes | 102 |
| b9257e99 | 202 | 9 drains | 73,304 | 183,450 changes | 92 |
| b9257e99 | 203 | Four table servers | 123,254 | 365,044 changes | 128 |
| 02abb67c | 301 | A roll from 0.4.1, one node at a time, with sliced hosts. It ended with the roll | 130,825 | 322,936 changes | None |
| e846980b | 303 | Builds on four table servers, each from two commands | 46,858 | 164,273 changes | 60 |
| ca0179fe | 305 | Tables placed during the faults, two uploaders and a standby. All of it under `nice`, on more cores | 34,662 | 166,229 changes | 68 |
| ca0179fe | 306 | The same roll as 301, and on for a turn after `release-5` was enabled | 30,298 | 100,494 changes | None |
| 73d3ce72 | 301 | Four table servers, on 14 idle cores. On four busy ones this seed [had failed four times](divided-builds.md), twice on bugs that are mended | 110,223 | 377,683 changes | 125 |
| 73d3ce72 | 304 | Nine cores, and no placing, so it does not repeat the failed run below | 97,685 | 327,453 changes | 100 |

Two more failed. Seed 302, a roll on 02abb67c, met the known empty row of an hourly build from before `release-5`, which has since been mended.
Seed 304 placed its tables during the faults on four saturated cores. No answer was wrong, but its last three builds each passed their limit of 40 s. Builds run at a low priority, which is the likely cause, and that seed was not repeated.

Not run: Kafka, TLS, three regions, a roll under faults since 107, the sliced crowd, and table servers that stay away past the retention or meet old disks of all origins.

## Finds

The first came from a record. The others came from reading the changes, and all but the fifth were shown by a script on real processes.

| Find | State |
|---|---|
| A running host never loaded a table again whose drop old disks had undone | Mended, and the script passes |
| After a restore, an old day's increments were added to a counter with a fixed deadline | Mended, and the script passes |
| A plain `adopt` gave up a build that had the same number as the backup's | Mended, and the script passes |
| `backup --all-tables --subscriber NAME` failed for a host with no `default` | Mended, and the script passes |
| A merge lost the rule that an increment goes by its own time | Mended. A model of resent increments then held on a placed table, its hosts and its standby |
| Each new name in a feed's `timestamp_numbers` cost a scan of the table, so a map of timestamps stalled its feed | Mended in 00cdfc4c6: the script's ten writes took 1.7 s, and with text in the table they are refused. No test in the suite covers the stall |
| Table servers take no new table, and do not restart, once every origin in their `--origin` has been replaced | In [known issues](../docs/known-issues.md) |
| A host with room for 1.35 tables of 10 KB rows never adopts, as in 0.4.1 | In known issues |

Hosts also restarted from their checkpoints with empty, wide and expiring rows and 100,000 names of tags: with other slices, as agents, after a rollback and with a flipped bit. Each dump was right.
Not tried: a rollback while an empty host has a head start, and all table servers losing their disks.

[Features against each other](features-together.md) has the later finds, and the tally of earlier bug hunts' scripts.
