# How fast a publish is

The target is 200 MB/s of input on 8 cores, with time and memory linear in the table.

## The shape

1. The command cuts files into 1 MB pieces and parses them on every core. Each thread sorts its rows into 512
   partitions of the key hash, and compresses each partition's share of an 8 MB block.
2. The origin appends those segments, still compressed, to a file for each partition. It holds no rows on its heap.
3. Workers on three quarters of its cores take a partition at a time: unpack, find duplicates, roll forward, compare with the
   live table, compress chunks. At most a quarter of the heap is in flight. The audit runs beside this.

512 is a reasoned compromise, not a measured one: a 30 GB table has 60 MB a partition, and a segment is still 16 KB.

## What was slow

Parsing, in MB of JSON Lines for each second of CPU, on one warm thread of a shared machine:

| Parser | MB a CPU second |
|---|---|
| Jackson with its defaults, a parser a line | 22-28 |
| Without its table of names | 136-142 |
| And with a hand-written reader for plain ASCII lines | 164-171 |
| Jackson without the table, and sorting tags by an 8-byte prefix | 162-181 |

The first publish of 1.3 GB took 84 s of the command's CPU. Jackson keeps a table of the property names it has seen,
and each new parser copies the table before adding to it. Our names are data, 16,000 of them in the workload, so almost every line
paid for a copy. Writes over HTTP had the same cost.

I expected the hand-written reader to be three times as fast. It gained a fifth, as sorting each row's tags now cost more
than parsing, so it was deleted and the sort was made cheaper.

Sorting into partitions and compressing bring the rate to 81-96. CSV with 60 columns parses at 77-79. Parquet with a map column
yields about 57 MB of rows a CPU second, against 140 from JSON Lines.

## Results

The command and the origin that builds shared 8 cores of a 32-core machine on which other work ran. Input is
`bin/rig table`, plain JSON Lines in the page cache, with no writes flowing. Times run from starting the command until it returns.

| Input | Origins | Load | Seconds | MB/s | Upload | Build | Majority |
|---|---|---|---|---|---|---|---|
| 1.31 GB, one file, first publish | 3 | 90-190 | 13.4 | 98 | 6.3 | 3.0 | 2.1 |
| 1.31 GB, 8 parts, 10% churn | 3 | 90-190 | 13.1 | 100 | 6.9 | 2.8 | 1.3 |
| 1.31 GB, one file, 10% churn | 3 | 90-190 | 11.6 | 113 | 6.1 | 2.4 | 1.2 |
| 1.31 GB, 8 parts, 10% churn | 3 | 90-190 | 12.6 | 105 | 7.2 | 2.5 | 1.0 |
| 13.1 GB, 24 parts, first publish | 1 | 40-90 | 65.3 | 201 | 32.6 | 25.1 | 2.6 |

The large run was made once. It had a 2 GB heap, and the origin's resident memory had peaked at 2.1 GB when it returned.
It had no delta to make and no second origin to copy to.

At 1 GB the target is missed. The command spends 30 to 37 s of CPU there, against 20 s for each 1.31 GB of the large run, so
10 s or more goes to starting and to code that is not yet compiled, or to sharing cores with more other work. The build also
cannot start until the upload ends, as any partition may get the last row. 30 GB was not run.
