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

## Offsets

Right offset stamps came out as "could not tell" in every night of `WarehouseNightsTest`. That test leaves one
partition wholly out of the build. A source is confirmed by finding its changes from before the stamp, and at offset -1
there are none; it had many rows, so it counted as a doubt, and one doubt spoils the verdict. Generated nights showed it
at once: unsure with such a source, confirmed without. It is now in doubt only if the build seems to hold some of it.

The same test found a worse fault. With 2,000 rows, keys scattered over 16 sources and every tag but the counters rewritten,
a stamp a minute late was *confirmed*. Up to 59 telling rows could lie between the stamp and the best fit, and a source had
hardly more. They must now also be under a tenth of those before the stamp. That stamp is now "could not tell": it is still
not refused, and for such builds the test asks only that no wrong stamp is confirmed.

## Error rates

Seeds 2000 to 2111, none used while developing. Each build has its own log of five minutes at 2,000 changes/s on 50,000 rows,
with Zipf keys and 30% increments. In equal shares, 2%, 10%, 30% or 100% of rows have a few tags changed, or 10%, 30%, 70% or 100%
have all but the counters changed. Each is stamped right, a minute late and a minute early. With offsets, the sources' cuts differ by up to a minute, every
other build lacks one source, and a fourth stamp has one source late and another early.

```sh
mvn -pl rig -am test -Dtest=SeamAuditRatesTest -Dsurefire.failIfNoSpecifiedTests=false -Dseed=2000 -Dbuilds=112 -Drows=50000 -Drate=2000
```

| Stamped with | Builds | Right stamps refused, or unsure | Wrong stamps passed | Furthest off |
|---|---|---|---|---|
| A position | 112 | 0 | 0 of 224 | 15 |
| 16 offsets, each key in one source | 112 | 0 | 0 of 336 | 45 |
| 16 offsets, keys in any source | 16 | 0 | 0 of 48 | 67 |

The whole takes about two hours of one core, so it was run in parts, and the last row stops at seed 2015. No error in 112 bounds the rate of
false refusals below 2.7% at 95% confidence, on this workload. Where the last changes before the cut leave no trace, the audit names the
last one that does.

## What it cannot see

- A stamp off by fewer changes than touch about 15 telling rows.
- A build that keeps under a tenth of the set values and under 60% of the counters.
- A tag that several sources change, as it has no one offset.
- A source that the stamp claims and the build lacks wholly: that is "could not tell".
- Counters before the first publish, as there is no live table to count back from.
- The reason for an absence. A pipeline that drops everything one feed wrote just before the cut looks late, and
  needs `--force=seam`.
