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

## Not shown

Separate machines, capped links, hundreds of hosts or gigabytes. The region is killed and not cut off, its writers live on, and each region is one zone. Only Java readers attach.
