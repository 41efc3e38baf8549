# Whole rows or tag edits

## The question

A delta lists the rows that differ between two versions. Sending each whole is simple: a subscriber replays the log on
it and is done. But a rebuild that touches most rows lightly then costs a full snapshot. A tag edit is smaller, and
costs the subscriber a replay on a partial row and then a merge with the live one.

## Measurement

`experiments/whole-row-delta/run` makes both forms of a rebuild of 300,000 rows of 1.1 KB, whose snapshot is 134 MB.
It stages each in the product's store, 60,000 changes behind the table, and checks the digest. Times are one
thread's CPU seconds over three runs, on a shared 32-core machine at a load of 50 to 200.

Each churned row loses a tag and has two to six set:

| Rows changed | Whole rows, MB | Edits, MB | Staging whole rows, s | Staging edits, s |
|---|---|---|---|---|
| 2% | 2.64 | 0.33 | 0.08-0.14 | 0.08-0.11 |
| 10% | 13.3 | 1.67 | 0.13-0.18 | 0.21-0.26 |
| 30% | 39.9 | 5.01 | 0.35-0.62 | 0.53-0.91 |
| 100% | 133.8 | 16.8 | 0.94-2.42 | 1.43-1.91 |

Each churned row gets new values in all tags but its counters:

| Rows changed | Whole rows, MB | Edits wherever smaller, MB | Staging whole rows, s | Staging those edits, s |
|---|---|---|---|---|
| 2% | 2.65 | 2.61 | 0.06-0.11 | 0.12-0.14 |
| 10% | 13.3 | 13.1 | 0.15-0.19 | 0.39-0.55 |
| 30% | 40.0 | 39.4 | 0.48-0.71 | 1.16-1.78 |
| 100% | 134.0 | 132.0 | 1.21-11.4 | 3.91-8.53 |

The 11.4 s and 8.5 s are from one run, and may be of the minutes in which the machine ran out of memory. Staged
memory is about the same for both forms, as an edit ends up as a whole row.

## Decision

Edits win on light changes: an eighth of the bytes for about 1.5 times the staging time. At 10% churn on a 200 Mbit/s
link they save 0.46 s of transfer for 0.09 s of CPU.

The first rule, an edit wherever it is smaller, was wrong. The second table shows it paying about three times the CPU
to save 1.5%, because two unchanged counters made nearly every edit a few bytes smaller. An edit must now save a quarter of
the row. With that, the rewritten rows all travel whole, and stage in the same time as before edits (2.2 s against 2.0-2.2 s at 100%).

A delta that is no smaller than the snapshot is not kept.
