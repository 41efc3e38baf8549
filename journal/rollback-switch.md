# A rollback is a switch

## The problem

A rollback was a whole publish, and each host then downloaded and staged a delta or a snapshot. A bad build cost money for all that time.
The host had held the right rows until its switch, and had then freed them.

## Two designs

`experiments/replica-designs/run Rollbacks 300000 1000000` refreshes 300,000 rows of 1 KB, applies a million uneven changes, and rolls back, on one thread.
That is eight minutes of log at 2,000 changes a second. The figures are the ranges of three runs on an idle machine, and every result was checked by its digest.

| Rows changed | Design | At the switch, s | Applying the log, s | Rollback, s | Table, MB |
|---|---|---|---|---|---|
| 1% | **The version stays staged** | 0.01 | 2.8 to 3.0 | 0.001 | 113 to 115 |
| | Only its replaced rows are kept | 0.15 to 0.19 | 2.1 to 2.4 | 0.7 to 0.8 | 110 |
| 10% | **Staged** | 0.00 | 2.5 to 2.8 | 0.001 | 122 to 123 |
| | Replaced rows | 0.6 to 0.8 | 2.1 to 2.4 | 1.3 to 1.4 | 110 |
| All | **Staged** | 0.00 | 3.9 to 4.4 | 0.001 | 211 |
| | Replaced rows | 5.7 to 6.1 | 2.1 to 2.3 | 4.7 to 5.6 | 111 |

The replaced rows are packed, and their memory is not in the last column. That design costs nothing while nobody rolls back. But its rollback grows with the table and with the log:
scaled to 10 million rows and an hour, it is about 5 s for the log alone, and 20 s for a 10% build. Workers could divide that by three, which still misses 2 s.

So the version stays staged. Each change costs about a quarter more for that hour, or twice as much after a rewrite, which is 0.1 to 0.4% of a core at 2,000 a second. The memory is what the refresh had needed anyway.
It took little code, as a level stage already followed the table: the switch only swaps the roles of the twin shards.

## What went wrong

- **Upkeep waited for the stage to end.** Tombstones stayed beside a twin, and the dictionary was not renewed. With a build every hour some stage always exists, so both would have grown for ever. They now wait only for a stage that is being built.
- **A restart could not repeat the switch.** Once the checkpoint is of the bad version, the rows of the one before exist only in memory. We took that for a small cost in time.
  A story showed a host that could then serve nothing, after the origins had lost both versions. Such a host now takes the rollback's delta if there is one. After a rewrite it still switches, and writes a checkpoint at once.
  Keeping the old checkpoint for the hour would close that last gap, but needs room for three tables on the disk.
- **Dropping it does not always spare a scan.** Its rows wait for any older scan, though that reads only the served version. So it is dropped early, at nine tenths of the cap.

## Chains at a host

A newcomer could have loaded a chain as a row of ordinary steps. But the versions on the way may be undone or vetoed, and an origin must stage a chain beside a live table. So one stage takes the snapshot and each delta in turn.

A serving host that had missed two small builds loaded the whole chain, as no digest vouches for the version between. It now takes their deltas in one stage. The hard part was a partial row that a second delta edits or replaces.
A map of those on the heap could reach a million keys, so each delta leaves notes off the heap, and they are joined a shard at a time.
