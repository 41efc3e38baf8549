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

## The simulated week

The growth was free cells. We gave the store alone the writes of `ExpiryWeekNightsTest` for two years: 2,200 live rows of 2 to 6 KB, none of whose keys returns.

| Day | 1 | 2 | 7 | 30 | 120 | 365 | 730 |
|---|---|---|---|---|---|---|---|
| In use, MB | 9.55 | 9.46 | 9.44 | 9.43 | 9.51 | 9.35 | 9.48 |
| Free cells, MB | 1.78 | 2.52 | 3.06 | 3.70 | 3.82 | 4.30 | 4.08 |
| The dictionary, MB | 0.05 | 0.06 | 0.06 | 0.07 | 0.09 | 0.08 | 0.08 |

Each size of cell keeps its highest use so far, until about a slab's worth is free. Chance sets new highs ever more seldom. That is bounded by the number of sizes, and not by the table or by time,
so it shows only in a table this small. We had suspected tombstones and the names of old counters. Nothing was changed.
