# The harder target

A change to a quiet table must reach 99% of the running hosts within 250 ms plus the distance, while a large one is rewritten, a relay dies and a fifth of the fleet starts cold.
The rig could run one table over many machines, or script faults on one. [`rig harder`](../docs/internals/testing.md#many-tables-in-three-regions) does both, for many tables.

## Options

| | Judgement |
|---|---|
| Extend the audit of tables | It has every feature, but saves a few hundred changes a second, on one machine |
| One more script of `rig fleet` | A run on separate machines would share no code with its rehearsal |
| Fixed times, as in `rig peers` | Each load's length must be guessed, and machines idle through the margin |
| Faults on hearing of a version, as in `rig monitor` | A region's machines would die at different moments, and each fault needs a publish |
| **The driver writes each fault's time to one more table** | Chosen. It needs no new protocol, but wall clocks that agree |

Each table has its own driver, traces and model, so the checks are unchanged. A slice may lack the row that ends a run, so the quiet table ends last, for all.

## Rehearsals

Five origins, six relays and six hosts shared nine cores with other work, with TLS and no optimising compiler. These are single runs, and no benchmark.
The times are the worst second's, in ms, in the worst region.

| Round trip; rows; changes/s | The quiet table: steady | In the rewrite | Any table: no relays | The leader's region lost |
|---|---|---|---|---|
| None; 2,000; 200, at a load average of 300 | 208 | **837**, against 250 | 695 | 463 |
| 70 ms; 20,000; 4,000, at 20 to 90 | 244 | 319, against 355 | 367 | 787 |

No answer was wrong, and nobody reloaded the large table. In both, two hosts had the rewrite before its faults came, as the table is so small.

- The second run failed `fresh` once, with 20 s for a change to `caps` as its writes ended. We take that for the rig's error: a thinned trace assumes a steady rate, and only sweeps were left to fill the last stride. That table's trace is now exact.
- A first try met an origin's crash as a link became a tripwire, which c1827a8c had just mended.
- Another starved, with every node in one session and so one share of the cores. Each now has its own.

## On 32 cores

Fifteen hosts, ten tables, 100,000 rows, 20,000 changes/s and 70 ms, once. No answer was wrong and nobody reloaded. The quiet table took 394 to 515 ms in the rewrite, a miss.
The cores were 93% busy in that second, and later their host took up to a quarter of them.

**Saving fell 39 s behind for the large table,** and for no other. The leader shrinks its window of uncommitted bytes when a commit takes 20 ms longer than the quickest.
Busy cores do that as a full link does, so the window sat at its floor of 128 KiB. Over 70 ms that is under 1.8 MB/s, and the load is 2.

| Option | Judgement |
|---|---|
| A higher floor for all | On a slow link in one region, every table would wait behind it |
| A floor that follows the quickest commit | On a slow link that includes the queue, so the floor would raise itself |
| **A floor that follows the distance, which Raft's pulses measure** | Chosen. Between regions it assumes about 50 Mbit/s to each follower |

In the simulator, with up to 30 ms of jitter each way, saving 15 MB took 16.8 s before and 6.3 s after.

## Questions for more machines

A host takes 0.37 of a core and 500 MB at this rate, so 32 cores hold a few dozen. A host of 10 GB takes 6 GB, so 125 GB hold under twenty.

1. **Does the target hold with 1,000 real hosts on a small table?** Then, with every relay lost, are 99% current in 5 s, and with the leader's region lost, in 2 s?
   Only that many fill the origins' links and turnstiles, and need stand-ins. The least that gives each host a core is 120 machines of 8,
   with five origins of 8, a driver of 8, and 15 relays of 4 to keep their gigabit links under 60%.
2. **Do the swarm and the origins keep their times with 10 GB on 100 hosts,** on the reference network? Each host needs its own capped link, so its own machine,
   with room for two versions. Three origins have 8 cores each.

## Not shown

The region is killed and not cut off, its writers live on, and each region is one zone. Only Java readers attach.
