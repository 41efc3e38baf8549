# The seam audit

## The problem

A wrong stamp is silent: the table looks fine, and some changes are missing or doubled. The audit has to find it
from the build and the log alone. The pipeline may have changed any row, so a logged value that is missing from the build
proves nothing by itself. A false refusal stops a night's table, so that error matters most.

## The method

A *cell* is one tag of one row, or a whole row after a put. Replaying a sample of keys gives, for each cell and
each position, whether the build holds what the log says. Summed over cells, agreement peaks where the build
stands. If the peak is not at the stamp, two stretches of equal length are compared by a G-test:

- **Late:** the stretch before the peak is in the build, and the one from there to the stamp is at most a fifth as much.
- **Early:** the stretch from the stamp to the peak is in the build, about as much as older changes are.

The threshold is G = 40, which takes about 15 rows on each side. With offsets, each source is judged on its own.

A counter has no logged value, so it is counted back from the live table. Keys are sampled by partition, which
bounds how much of the build is read. The first look spans 200,000 changes on each side. Only if that does not
confirm the stamp does a second span 50 million. Before a refusal, a third looks at every key near the peak.

## What could fool it

Each guard but the last was designed in from a worked case, and has that case in `SeamAuditTest`.

| Trap | Guard |
|---|---|
| Hot rows are overwritten before the cut, so their changes look missing | Compare with the cell's value at the candidate position, not with each change |
| The pipeline rewrites the busiest rows, which fill the last stretch | One vote a row, and stretches of equal length |
| Many rows hold the value anyway, or lack the tag anyway | Weigh a value by how rare it is in the build; absence only breaks ties |
| Writers set what the row already held, so later changes look present | Measure how often a rewrite repeats; require the later share to match the older one and to end |
| The pipeline corrects counters by 1, so they match another moment | Counters count only if 60% agree, among older changes too |
| Every tag is recomputed, but counters are carried over | Judge counters apart from set values |

The last was a wrong guess. At first counters and set values went into one tally. On the second build ever tried with the
rig's workload, the recomputed tags diluted the counters, and stamps a minute late and early both passed as
"could not tell".

## Error rates

120 builds with seeds 1000 to 1119, none used while developing. Each has its own log of five minutes at 2,000
changes/s on 50,000 rows, with Zipf keys and 30% increments, and is stamped right, a minute late and a minute early.

```sh
mvn -pl rig -am test -Dtest=SeamAuditRatesTest -Dseed=1000 -Dbuilds=120 -Drows=50000 -Drate=2000
```

| Rows changed | Builds | Right stamps refused | Wrong stamps passed | Named the exact cut | Furthest off |
|---|---|---|---|---|---|
| 2%, a few tags each | 15 | 0 | 0 | 13 | 1 |
| 10%, a few tags | 15 | 0 | 0 | 13 | 1 |
| 30%, a few tags | 15 | 0 | 0 | 12 | 2 |
| 100%, a few tags | 15 | 0 | 0 | 15 | 0 |
| 10%, all but the counters | 15 | 0 | 0 | 10 | 1 |
| 30%, all but the counters | 15 | 0 | 0 | 9 | 4 |
| 70%, all but the counters | 15 | 0 | 0 | 5 | 16 |
| 100%, all but the counters | 15 | 0 | 0 | 2 | 30 |

All 120 right stamps were confirmed and all 240 wrong ones refused. No error in 120 bounds the rate of false
refusals below 2.5% at 95% confidence, on this workload. The named position was never past the cut: where the last
changes before it leave no trace, the audit names the last one that does.

## What it cannot see

- A stamp off by fewer changes than touch about 15 telling rows.
- A build that keeps under a tenth of the set values and under 60% of the counters.
- Counters before the first publish, as there is no live table to count back from.
- The reason for an absence. A pipeline that drops everything one feed wrote just before the cut looks late, and
  needs `--force=seam`.
