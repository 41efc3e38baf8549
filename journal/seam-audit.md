# The seam audit

## The problem

A wrong stamp is silent: the table looks fine, and some changes are missing or doubled. The audit has to find it
from the build and the log alone. The pipeline may have changed any row, so a logged value that is missing from the build
proves nothing by itself. A false refusal stops a night's table, so that error matters most.

## The search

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

## Why a search was not enough

The search was measured on stamps a minute off, in traffic where most changes set a telling value, and it made no error there.
Real mistakes have other shapes. On the generated nights below it refused 6 of 48 builds that brought back deleted users, and
*confirmed* 36. It also refused 29 of 288 right builds. Four causes:

- An absent row or tag was no evidence, so a stretch of nothing but deletes was invisible.
- A row has one vote, and it takes 15. Five hot counters never reach that.
- "Confirmed" allowed 59 telling rows between the stamp and the best fit, and any number that did not tell.
- A burst of a tag that the job drops, just before the cut, looks exactly like a late stamp.

Where the job computes every tag afresh, the build holds no evidence at all. No audit of the data can help there.

## Options

| Option | Why, or why not |
|---|---|
| The stamp travels as `_stamp.json` | Chosen first: it removes the typing. It does not help a job that copies a fresh stamp onto stale files, or one that goes on typing, so the audit still runs on it |
| A stamp in the first line of an export | Any job that rewrites rows drops it, and it breaks readers of exports |
| Accept only stamps that are cuts | Refuses right builds: a warehouse, or a job that made the changes itself, reads no cut |
| Lower the search's thresholds | It tries every position, so some fit by luck. Right stamps would pay |
| Compare with the exact rows at the stamp | They are gone in the cases that matter most: yesterday's cut, and `--at 0` |
| Try the few mistakes that the origins' records suggest | Chosen. A place named beforehand needs far less evidence than one found by searching |

Only the chosen two were built.

## Rivals

The origins keep two records. An `export` or `log` that ends at a cut marks it as read, through Raft, since another origin
takes the publish. Each version keeps its stamp and the digest of its rows, which also tells a retry from a reused `--id`.
Reads that end elsewhere are not kept: a program that tails the log would flood the record.

From these come the *rivals* of a stamp: other cuts; the newest version's stamp; each offset less one; and, for offsets, the
same with the changes that have no source. Two more are searched for: the place after which removals are undone, and the place
where three or more counters all held the build's values.

`Witnesses` picks up to 2,000 spots (a tag of a row, or the row's existence) for each kind of change and each way in which the stamps
disagree, so that a few deletes are not lost among millions of sets. It follows each through the log under every stamp, with no
history kept, so a hot counter costs no more than a cold one. Spots that nobody disputes show how much of each kind and name the job keeps.
`Duel` then sums the log-likelihood ratio over the disputed ones.

| The rival is | Wins with |
|---|---|
| Possible: any cut, the committed offsets | Odds of 700 to 1. One resurrected row is enough, unless the job is seen to bring others back |
| Searched for | The square of that |
| Likely: changes with no source, under `--at 0` | One row that shows it, and odds of 3 to 1 |
| Presumed: the cut that was read; the newest version's stamp | The same, or 15 changes at stake that the build does not rebut |

The presumptions are the price of seeing anything under a job that recomputes all. They can refuse a right build that shows nothing of
the log: one stamped at an unread position while someone else holds a read cut, or a new table stamped behind the live one.
Each has its own word for that reason.

| Trap | Guard |
|---|---|
| Any job may drop a tag or reset a counter | Absence and zero never speak for a rival |
| The job drops a name that only the last stretch wrote | A name with no older changes has one vote in all |
| The job rewrites its busiest rows, which the last changes mostly touch | The share kept is the lesser of that by spot and that by change |
| A job that resets counters fits the previous stamp | The counters' search ends there |

Wrong guesses, each found by the generated nights:

- A row that the newest version's stamp had deleted, and that the build holds, seemed to prove that the build stands earlier. It had
  been written again since. That let `--at 0` through in 2 of 8 builds. A spot that changed again now rebuts nothing, and nor does a counter that the job is not seen to keep.
- Dropped tags were left out of the search by name, but a put's whole-row cell still lacked them, and right builds were still refused.
  Then they were counted by source, where there were too few: 1 false refusal in 144.
- A resurrected row shared its one vote with the row's tags, which said nothing. Committed offsets then passed under a recomputing job in 5 of 8 builds, and now in none of 6.

## Confirmed

`Edges` walks outward from the stamp on each axis. Backward, every change must show in the build until one does that could not be there by
chance. Forward, the first change that would alter the build must be absent for a reason other than the job's doing. Changes that leave no trace
are passed over only if applying them gives the same table. So fewer right builds are confirmed: 80 of 288, from 213. No wrong one is.

## Error rates

### Known mistakes

Seeds 1000 to 1047, none used while developing. Each night has 1,500 to 4,000 rows, its own mix of the five operations, and one of eight
jobs: copy; change a tenth; recompute all but the counters; recompute all; expire old values; drop a tag; decay the counters; rewrite
busy rows and bring back deleted ones. The checks are the real ones, over a log in memory. "Before" is the search alone, on the same nights.

```sh
bin/test -pl publish -am -Dtest=MistakeRatesTest -Dseed=1000 -Dbuilds=48
```

| Of 48 builds | Refused before | Confirmed before | Refused | Confirmed | Passed under |
|---|---|---|---|---|---|
| The head, after deletes | 6 | 36 | 48 | 0 | |
| The same, with no cut taken | 6 | 36 | 39 | 0 | Recomputing jobs |
| The head, after opt-outs | 31 | 9 | 48 | 0 | |
| The head, after removed tags | 19 | 22 | 48 | 0 | |
| Yesterday's cut, with five hot counters | 36 | 6 | 48 | 0 | |
| The same, with today's cut released | 36 | 6 | 36 | 0 | Jobs that alter every counter |
| `--at 0` on a later version | 29 | 0 | 48 | 0 | |
| Offsets alone, over a cut that was read | 20 | 12 | 47 | 0 | Recompute all |
| Offsets alone, with no cut | 22 | 14 | 45 | 0 | Recompute all |
| Committed offsets, before a delete | 5 | 35 | 43 | 0 | The job that brings rows back |
| Committed offsets, before any change | 5 | 33 | 30 | 0 | Jobs that rewrite what those changes wrote |
| One to five changes off, of the 37 where that matters | 6 | 24 | 6 | 0 | Most |
| Another table | 0 | 0 | 48 | 0 | |
| `100.0` under an increment | 6 | 34 | 48 | 0 | |
| **Right, of 288** | 29 | 213 | 0 | 80 | |

Up to six of each "refused before" are the job that drops a tag, which was refused whatever its stamp. The right builds are 48 each of: a cut that was read; one
between two others that were; a position with no cut; offsets; offsets and a cut; offsets without the changes that have no source.
None in 288 bounds false refusals near 1% at 95% confidence, on these nights. In every night the dropped tag was also logged the day before.

`NumberedPartsTest` takes a part other than the last from 200 shuffled folders, and all are refused. It refuses none of 400 whole folders with gaps.

### Stamps a minute off

Seeds 2000 to 2023. Each build has five minutes of the rig's workload, at 200 changes/s on 5,000 rows. In equal shares, 2% to 100% of rows have a few tags changed, or
10% to 100% have all but the counters changed. Each is stamped right, a minute late and a minute early. With offsets, a fourth stamp has one source late and another early.
The origins' records are left empty, so this measures the search.

```sh
bin/test -pl rig -am -Dtest=SeamAuditRatesTest -Dseed=2000 -Dbuilds=24 -Drows=5000 -Drate=200
```

| Stamped with | Right: refused | Right: confirmed | Wrong: refused | Furthest off |
|---|---|---|---|---|
| A position | 0 of 24 | 15 | 48 of 48 | 1 |
| 16 offsets, each key in one source | 0 of 24 | 2 | 72 of 72 | 14 |
| 16 offsets, keys in any source | 0 of 24 | 0 | 72 of 72 | 81 |

Sixteen sources have 32 edges, and a job that rewrites anything blurs one of them. Under the looser meaning of "confirmed", 240 builds of ten times
this size were all confirmed, and all 608 wrong stamps refused.

## Cost

The rivals read the log from just before the stamp to the live table once more, on the audit's own thread, beside the build. With offsets they
read it twice. With 200,000 rows and 5 million changes since the cut, a dry run took 5.9 to 7.7 s, from 2.9 to 5.7 s, on a busy machine.
Reading it twice for every stamp took 8.2 to 11.6 s. A small table shows this most, as there is little build to run beside.

## What it cannot see

- A stamp that is a few changes off and is no rival. It is not confirmed.
- Any wrong stamp under a job that keeps nothing, unless a presumption covers it.
- A source that the stamp claims and the build lacks wholly: that is "could not tell".
- Counters before the first publish, as there is no live table to count back from. If the live table's counters are wrong, a build that mends them can look late.
- The reason for an absence. A job that drops a tag which was first written just before its stamp looks late, unless the stamp is its cut. It needs `--force=seam`.
- A missing last part, unless the names count the parts or its `.crc` file is left.
