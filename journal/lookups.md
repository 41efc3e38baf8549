# Lookups: why they are not twice as fast as a hash map

The target is twice the rate of `ConcurrentHashMap`, Hollow, Sparkey and RocksDB, with changes flowing and no
allocation. **It is met against RocksDB, met against Hollow for any read of a row's data, and missed against the map
and Sparkey**, where copying a row on an idle machine is 1.0 to 1.3 times as fast, by the medians. All three wait for the same two cache misses.

## What is measured

| Read | Does |
|---|---|
| Find | From key bytes to "there is a row". The map does not touch the row for this; we do, as the key is in it |
| Row | Copies all tags, about 1.1 KB, to the caller's buffer |
| Tag | Copies one value, three fifths of the way through 45 tags |

Each of our lookups opens and closes the public `View`. 2,000 changes/s flow into all stores but Hollow and Sparkey,
which are at rest. Answers are checked in the loop against a fingerprint, except for rows that change, which are checked
whole at the end. Each store has a JVM of its own with G1 and huge pages for its heap. Ours allocated 0 bytes in every
run; the map allocates 56 for its key, and Hollow 70 to find and 1,180 to copy.

Figures are millions of lookups a second: three JVMs, each the median of three iterations.

## On an idle machine

A 32-core AMD EPYC virtual machine, the stores in turn within each of three rounds.

```sh
bin/rig reads lookups --iteration 200ms --rows 1000000 --threads 1,200 --store tidemark,map,sparkey
bin/rig reads lookups --iteration 200ms --rows 1000000 --store hollow,rocksdb
bin/rig reads lookups --iteration 200ms --rows 10000000 --store tidemark,map,sparkey
```

| 1 million rows, 1 thread | Find, uniform | Row, uniform | Tag, uniform | Find, Zipf | Row, Zipf | Tag, Zipf |
|---|---|---|---|---|---|---|
| Tidemark | 2.14, 2.44, 2.61 | 1.60, 1.60, 1.73 | 1.12, 1.20, 1.11 | 3.37, 4.07, 4.94 | 2.12, 2.42, 2.46 | 1.78, 2.13, 1.99 |
| Map | 1.90, 2.25, 2.95 | 1.48, 1.47, 1.52 | 1.07, 1.17, 1.19 | 3.42, 3.75, 3.88 | 2.24, 2.35, 2.67 | 1.42, 1.73, 1.65 |
| Map, from a hashed `String` | 5.85, 5.38, 7.66 | 1.31, 1.77, 1.68 | | 7.81, 9.24, 8.38 | 2.41, 2.69, 2.99 | |
| Sparkey 3.2.5 | 1.61, 1.72, 2.09 | 1.29, 1.28, 1.41 | 1.02, 1.11, 1.08 | 3.21, 3.59, 4.05 | 2.03, 2.24, 2.45 | 1.48, 1.61, 1.60 |
| Hollow 7.14.23 | 1.60, 1.66, 1.75 | 0.41, 0.42, 0.39 | 0.33, 0.37, 0.36 | 2.22, 2.98, 3.29 | 0.49, 0.47, 0.47 | 0.38, 0.41, 0.44 |
| RocksDB 11.8.1 | 0.41, 0.44, 0.47 | 0.43, 0.31, 0.49 | 0.37, 0.29, 0.47 | 0.52, 0.55, 0.56 | 0.51, 0.55, 0.56 | 0.44, 0.47, 0.50 |

| 10 million rows, 1 thread | Find, uniform | Row, uniform | Tag, uniform | Find, Zipf | Row, Zipf | Tag, Zipf |
|---|---|---|---|---|---|---|
| Tidemark | 2.24, 2.29, 2.27 | 1.57, 1.55, 1.57 | 1.26, 1.37, 1.29 | 3.37, 3.48, 3.49 | 2.23, 2.23, 2.17 | 1.68, 1.64, 1.85 |
| Map | 1.92, 1.83, 1.81 | 1.36, 1.34, 1.39 | 1.03, 0.96, 1.04 | 2.67, 2.47, 3.27 | 1.90, 1.85, 1.98 | 1.34, 1.38, 1.41 |
| Map, from a hashed `String` | 4.14, 3.18, 4.95 | 1.57, 1.36, 1.57 | | 5.47, 5.41, 6.38 | 1.88, 1.96, 2.33 | |
| Sparkey | 1.47, 1.58, 1.58 | 1.03, 1.18, 1.23 | 0.88, 0.97, 0.99 | 1.84, 2.52, 2.86 | 1.51, 1.78, 1.93 | 1.07, 1.34, 1.30 |

| 1 million rows, 200 threads | Find, uniform | Row, uniform | Tag, uniform | Find, Zipf | Row, Zipf | Tag, Zipf |
|---|---|---|---|---|---|---|
| Tidemark | 80, 93, 96 | 37, 37, 38 | 30, 32, 33 | 124, 155, 152 | 56, 65, 72 | 44, 50, 49 |
| Map | 70, 72, 70 | 32, 32, 31 | 27, 30, 30 | 99, 115, 130 | 50, 53, 60 | 39, 47, 47 |
| Map, from a hashed `String` | 78, 102, 107 | 32, 36, 37 | | 184, 240, 208 | 60, 65, 70 | |
| Sparkey | 65, 79, 73 | 35, 36, 37 | 29, 30, 30 | 104, 113, 108 | 57, 62, 58 | 40, 43, 43 |

## All five at 10 million rows, on a busy machine

Hollow and RocksDB take minutes to load, and ran only here: three cores of a **busy** machine of the same kind, at a load
of 45 to 125, one store after another over 35 minutes. The files of RocksDB and Sparkey were on tmpfs.

`bin/rig reads lookups --iteration 200ms --rows 10000000 --threads 1,200 --store STORE`

| 1 thread | Find, uniform | Row, uniform | Tag, uniform | Find, Zipf | Row, Zipf | Tag, Zipf |
|---|---|---|---|---|---|---|
| Tidemark | 1.76, 2.05, 1.61 | 1.17, 1.71, 1.12 | 0.98, 1.23, 1.03 | 2.93, 3.65, 2.76 | 1.58, 2.56, 1.64 | 1.63, 1.78, 1.33 |
| Map | 1.36, 1.43, 1.27 | 1.04, 1.06, 1.00 | 0.75, 0.78, 0.69 | | | |
| Map, from a hashed `String` | 4.09, 3.71, 2.75 | 1.35, 1.32, 1.28 | | | | |
| Sparkey | 0.24, 0.18 | 0.55, 0.49 | 0.66, 0.61 | | | |
| Hollow | 0.88, 0.87, 0.85 | 0.29, 0.33, 0.22 | 0.30, 0.24, 0.27 | 1.64, 1.10, 1.30 | 0.30, 0.34, 0.30 | 0.33, 0.29, 0.29 |
| RocksDB | 0.29, 0.38, 0.30 | 0.28, 0.38, 0.31 | 0.26, 0.37, 0.28 | 0.52, 0.49, 0.32 | 0.48, 0.52, 0.43 | 0.43, 0.48, 0.47 |

| 200 threads on 3 cores | Find, uniform | Row, uniform | Tag, uniform | Find, Zipf | Row, Zipf | Tag, Zipf |
|---|---|---|---|---|---|---|
| Tidemark | 4.62, 6.28, 5.34 | 3.31, 4.84, 3.99 | 2.49, 3.62, 2.97 | 7.86, 10.94, 7.54 | 5.26, 6.45, 4.14 | 4.14, 4.92, 3.97 |
| Map | 3.94, 3.35, 3.44 | 3.14, 1.92, 2.63 | 2.04, 1.56, 1.87 | | | |
| Map, from a hashed `String` | 5.83, 7.50, 8.10 | 3.34, 3.34, 2.95 | | | | |
| Sparkey | 3.42, 2.96 | 2.48, 2.02 | 2.12, 1.88 | | | |
| Hollow | 2.38, 1.40, 2.29 | 0.79, 0.63, 0.77 | 0.76, 0.64, 0.76 | 4.32, 4.41, 4.78 | 1.11, 0.93, 1.26 | 0.92, 0.95, 1.16 |
| RocksDB | 0.91, 0.82, 1.03 | 0.90, 0.78, 0.91 | 0.92, 0.96, 1.00 | 1.07, 1.19, 1.21 | 1.04, 1.37, 1.27 | 1.12, 1.21, 1.08 |

The map and Sparkey ran with `--keys uniform`, and Sparkey's third run was cut off for time. Do not count its one-thread
figures as a win: they rise through each run, so it was probably still taking page faults.

## The cause

The analysis was done on the busy machine, with throwaway programs. It has no performance counters.

**Two dependent misses are the floor.** A C loop that loads a word from a 16 MB index, and then the line that it names
in 1 GB, takes 505 to 530 ns when each lookup waits for the last. With a copy of 1.1 KB it takes 630 to 690. A miss costs
150 ns over as little as 4 MB, so the index gets nothing from the third-level cache, and 310 to 350 ns over 1 GB on huge
pages. The map took 865 to 1,020 ns to copy a row there. Half of that is below the floor for a copy.

**Only overlapping lookups go below it.** With independent keys the same C loop finds in 52 ns, and copies in 300 to
440. The processor starts the next lookup's miss only if it lies within its window of instructions. A load followed by
no-ops shows that window to be about 450 instructions, and about 220 whenever the other thread of the physical core is
busy. A lookup with its view, its hash and its checks was about 460 instructions, and is now about 350. The copy adds
the JVM's copying routine, whose branches wait for the row's length.

Nanoseconds on 1 million rows and uniform keys, with the variants alternating in one thread and no writer:

| | Find | Row |
|---|---|---|
| The map | 610 to 760 | 865 to 1,020 |
| Ours at first | 600 to 610 | 760 to 830 |
| Without storing references | 550 | 660 to 705 |
| And with a shorter path: kept | 330 to 350 | 620 to 705 |
| The same, in runs where the core seemed shared | 510 to 645 | 805 to 955 |
| No pin, no header check and no expiry check: unsafe | 270 to 365 | 540 to 660 |
| That, with the length known before the header arrives | | 410 to 460 |

So on a core of its own, in that harness, a find is twice as fast as the map's. **The gain did not carry over to the idle
machine.** There the earlier code, in the same benchmark and rounds, found 2.30, 2.56 and 2.41 million rows a second and
copied 1.61, 1.60 and 1.58, the same as now, and read 1.28, 1.20 and 1.33 million tags, a little more than now. The map
was also much faster there. We guess at another processor model or shared cores, and did not find out. We kept the
shorter path for the processors on which it gains.

## What was tried

| | Result | |
|---|---|---|
| A flat array of the shards' indexes, in place of 4,096 objects that fell out of the cache | Find: 1.50 to 1.72 million/s | Kept |
| A reused view or row stores a reference only if it differs, since G1's write barrier has a fence | See above | Kept |
| Addresses masked into the reservation, so that the compiler proves the bounds checks; keys of 8 to 24 bytes compared in three words; a probe that is not a counted loop | See above | Kept |
| Loading all of a row's cache lines before searching its tags | Tag: 1,216 to 1,044 ns | Kept |
| Collapsing full slabs to huge pages at once | No gain that we could measure | Dropped, as it held the writer |
| Loading a row's first 512, 1,024 or 1,536 bytes along with its header | Row: 741, 752 and 795 ns against 658 | Dropped |
| Probing four slots without a branch | Find: 355 ns against 321 | Dropped |
| No pin, to spare two atomic writes | Find: 294 ns against 341. Row: no gain. One view for 64 lookups was within the noise too | Dropped |
| A tighter search of the tags, with its loads unrolled | 0.66 to 0.77 of the map's time, against 0.65 to 0.69 | Dropped |
| Copying the row to the heap and searching there | Tag: 1,074 ns against 1,044, and a 4 MiB row would be copied for one tag | Dropped |
| The row's length in its slot | See the last row of the table above. It gains only while lookups overlap, and takes bits from the hash | Not built |
| Trusting escape analysis to remove the row's handle | Worked on a tiny idle table; left 40 B a lookup on a real one | Callers can pass their own handle |

We did not pool handles in the view: one kept past its view would show another key's row, not throw.

A call that takes many keys could overlap their misses whatever the window. We did not build it: it helps only callers
that have many keys, and the map's caller can do the same.

## What the benchmark got wrong

| Fault | Effect | Now |
|---|---|---|
| It copied each key into one buffer just before the lookup | Every store was slower: our row 1,038 ns against 811, the map's 1,040 against 929, Sparkey's 1,337 against 1,156. We think that the load of the key waited for the copy to retire, and so for the lookup before | Each request has its own array |
| The map's garbage could land on pages that had never been touched | Its find swung between 720 and 1,050 ns within a run, which flattered us | Heaps are touched in advance |
| JMH with 200 threads on three cores | 14 s for an iteration of 0.3 s | More threads than cores run without JMH, between two fixed times |

The map is sensitive to how the JVM copies its key: with `-XX:UseAVX=2` it found a row in 387 ns, not 742, on the busy
machine. The tables use the JVM's default.
