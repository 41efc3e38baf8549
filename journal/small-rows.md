# Small rows

A row of an id map, 38 bytes as text, took 89: a header of 32, a slot in an index that is 55% full, and a cell's rounding. The target was 46.

## The two designs

`experiments/short-header-rows/run` loads 5 million rows of random bytes into each, and checks every read. Half of the traffic is even and half is by Zipf's law.
Three runs of three rounds, on an otherwise idle 32-core virtual machine whose timings were noisy.

| | Bytes a row: loaded; changing | A change, ns | A read, ns |
|---|---|---|---|
| A header of 5 bytes, and a slot in an index that is 85% full | 52.4; 52.4 | 667 to 1,068 | 273 to 450 |
| **Rows in buckets, under the index** | **45.7; 47.0** | 4,174 to 6,393 | 531 to 969 |

Buckets won, as only they reach the target, and memory is bought 5,000 times. They are clearly slower. The short header's times flatter it: it has no views, so it writes in place, its checksum has 32 bits, and its memory counts no allocator.
A real subscriber with 5 million ids reports 1.20 times their text, or 46 bytes.

**Missed:** while rows change, the table takes 47.0. About 3 bytes of either figure are spare and part-filled huge pages, which do not grow with the table. We did not run a larger one.

## What we weighed and did not build

| Option | Why not |
|---|---|
| Hex digits in four bits, behind a short header | It would pass the test's table, whose ids are hex, and do nothing for Base64 |
| Buckets of a fixed size as the index itself | At 80% full they waste 8 bytes a row. And a change would copy its neighbours, so twins could not tell which rows they share |
| A shorter header for all rows | It would cut the seal from 63 bits to about 32. Rows of 1 KB already take 0.294 of their text at 10 million. At 5 million they take 0.31 as before, and at 2 million in a shared file 0.29 |

## What went wrong on the way

- The first run gave 1.22 times the text. Each shard's last extent had a size of its own, and each size in use wastes half a huge page. Cutting those into one small size gave 1.20.
- Sweeps walked only the index, so expired rows stayed in buckets. The model test missed it, as it gave background work too small a budget ever to repack.
- The forecast of memory had a threshold on the number of rows. Near it, a host could have dropped its table for one that does not fit. It now counts the shards that are too thin for buckets.

## Winning the speed back

Against 0.3.0, a change took 3.5 to 4.1 µs where it had taken 1.5 to 2.0, and single reads ran at 0.85.

A profile gave half of a change's time to repacking, which hashed each of a shard's rows, looked it up in the index and copied it three times, for the sake of one row in 32.
The steps were timed on a busy machine, with a million rows, so only the two figures in a row compare.

| Change | Before, µs | After |
|---|---|---|
| The number of buckets stays, so only those that change are rewritten; the new index has room until the next repacking | 4.2 | 2.9 |
| That, with changes and passed slots read ahead, and no hash map for a step's new keys. 0.3.0 took 2.2 in the same JVM | 4.1 | 2.1 |

A bucket that is copied keeps its checksum, so rot is still found. The larger index costs 0.6% more memory while rows change. Repacking half as often would have cost about 3%, by arithmetic.
What remains of repacking, a quarter of a change, is mostly the copying.

We had blamed the bucket's checksum for the reads. The compiler's log showed another cause. Each access to a `MemorySegment` is many nodes, and a search of both index and bucket passed `NodeCountInliningCutoff`, after which each load makes real calls.

| Change | Before, ns | After |
|---|---|---|
| Loading the bucket's six lines at once | 717 | 678 |
| Loading them before the index is searched: dropped | 678 | 706 |
| The six lines, and with loops in place of repeated accesses, which the compiler unrolls later. 0.3.0 took 1,400 | 1,390 | 1,030 |
| That, with the bucket's search behind a method handle, so that it is compiled apart: dropped | 1,030 | 1,360 |

The log still shows some cut-offs. On a quiet machine a change is now level with 0.3.0, and reads are 1.03 to 1.13 times as fast, in 0.48 of the memory.
