# Ninety minutes of builds and faults

The longest runs of 0.4.0 had lasted minutes, and their faults ended most processes before a leak could show. A simulated week of expiry had grown by 4 to 7%, for no known reason.

## How to run it

| Option | Judgement |
|---|---|
| `rig fleet --scenario soak` | It has one table, no deadlines and one kind of fault. It averages a role's processes, so restarts hide growth |
| `rig faults` with many rounds | It has every feature and fault, but no process lives long |
| The same, sparing one process of each role | Chosen, as [`--soak`](../docs/internals/testing.md#a-soak). A fault that would end a spared process strikes its neighbour |

Two starts failed for want of processor time, with 12 JVMs on two cores. We guessed that the rate was to blame, but going from 150 changes a second to 24 left both cores full.
Most of the cost is by the wake-up: ticks, frames and the rig's own reads. And on full cores, one node's stream starved the niced loads and builds of all the others.
So a soak reads and writes a tenth as often, and has `--fair-shares`: each node and command has a session of its own, which the kernel gives its own share.

Two cores bear only about 40 changes a second, and a round every 90 s. So this shows what leaks with time, builds, faults and dropped tables, and would miss a few bytes lost with each change.

## The first run: 43 minutes

It gave up after 26 rounds and 47 faults, for [a race in the rig](changed-tests/soak.md). None of its 180,640 reads was wrong, but 20 could not be judged, and the final tables were not checked. These are medians by quarter.

| | Resident MiB | Disk, MiB | Threads | Descriptors |
|---|---|---|---|---|
| Origin | **340, 397, 537, 572** | 26, 35, 35, 34 | 55, 57, 60, 60 | 196, 206, 205, 204 |
| Relay | **194, 219, 247, 247** | 2.1, 2.0, 2.4, 1.8 | 42, 44, 44, 45 | 156, 160, 159, 158 |
| Agent | 388, 400, 412, 402 | 2.0, 1.2, 1.2, 1.1 | 40, 40, 42, 43 | 144, 149, 146, 146 |
| Its attached reader | 86, 86, 87, 87 | | 13, 13, 13, 13 | 112, 112, 112, 112 |
| Embedded subscriber | 335, 353, 350, 351 | 1.0, 0.6, 0.5, 0.5 | 29, 31, 33, 31 | 123, 125, 124, 124 |

The origin's and the relay's memory were **not flat**. We counted live objects at minutes 22 and 35, which forces collections and may itself have touched memory.
The origin's went from 40 to 47 MB, and the relay's from 20 to 25. The hosts' moved by 0.3 MB at most. No dropped table's objects piled up.

| What grew | Its bound |
|---|---|
| The window of recent batches, by 0.4 MB a minute. That is most of the growth in live objects | 32 MiB for each table. At this rate it takes over an hour to fill |
| The origin's record of freshness, the trail of digests and the list of epochs | An hour, 4,096 points and 256 epochs |
| Compiled code, as these cores are slow to warm a JVM up | It was 32 MB at the origin after a quarter of an hour of the second run |
| The part of the origin's heap that has been touched. In the second run that went from 108 to 246 MiB in 13 minutes | The heap [starts at 1 GiB](heap.md), and had not grown |

Touching that heap at the start would flatten the line and save nothing. Every small origin would then take the whole gigabyte, so we left it.

## The second run

It has [the same command](../docs/internals/testing.md#a-soak), and no forced collections. By periods of 7.5 minutes, the origin began with 308, 432, 483, 496 and 498 MiB, and the relay with 196, 224, 235, 242 and 254.

It found a leak. The agent's descriptors crept from 145 to 152, as it still had a log file open of each of nine dropped tables. The relay had twelve such files.
A drop ended a table's tasks and deleted its folder, but left its files for the garbage collector to close, so their blocks stayed allocated. The first run's forced collections had probably hidden that.
At subscribers and relays, a named table's scope now closes its files. `SubscriberTablesTest` failed without that. Origins collect every 30 s, and showed no such growth.
The run is of c0997694, which lacks this fix.

It ran its 90 minutes, with 77 rounds and 141 faults. None of 219,712 changes was lost, and none of 447,897 reads was wrong.
It **failed** one check: in second 79, as its 12 JVMs started on two cores, a change took 6.7 s against a limit of 5.

Every series passed the soak's rule for flatness, which compares the last quarter with the second one's peak. The medians by quarter show more than that rule does:

| Resident MiB | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Origin | 437 | 500 | 589 | 598 |
| Relay | 229 | 263 | 272 | 272 |
| Agent | 390 | 402 | 405 | 404 |
| Embedded subscriber | 345 | 345 | 345 | 349 |

So the origin was level only in the second half. Disks, threads and descriptors did not grow after the first quarter, but for the agent's leak.

## The simulated week

The growth was free cells. We gave the store alone the writes of `ExpiryWeekNightsTest` for two years: 2,200 live rows of 2 to 6 KB, none of whose keys returns.

| Day | 1 | 2 | 7 | 30 | 120 | 365 | 730 |
|---|---|---|---|---|---|---|---|
| In use, MB | 9.55 | 9.46 | 9.44 | 9.43 | 9.51 | 9.35 | 9.48 |
| Free cells, MB | 1.78 | 2.52 | 3.06 | 3.70 | 3.82 | 4.30 | 4.08 |
| The dictionary, MB | 0.05 | 0.06 | 0.06 | 0.07 | 0.09 | 0.08 | 0.08 |

Each size of cell keeps its highest use so far, until about a slab's worth is free. Chance sets new highs ever more seldom. That is bounded by the number of sizes, and not by the table or by time,
so it shows only in a table this small. We had suspected tombstones and the names of old counters. Nothing was changed.

## An hour on 0.5.0

The first try stopped in its second round, as the rig dropped tables without a ticket. With that mended, seed 21 passed on 73fdf7ce, on two cores with `--fair-shares` and `--rate 9`.
It had 83 rounds and 150 faults. None of 192,999 changes was lost, none of 326,337 reads was wrong, and every series was flat. The origin's memory went 423, 769, 806 and 807 MiB by quarter.
That commit is from before the origins' new admission of hosts.
