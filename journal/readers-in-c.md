# Attached readers in C, Go and Python

A bidder that is not in Java read through a socket, which from C cost 25 to 50 times the processor in a trial. It now reads [the shared file](../docs/internals/shared-file.md) in place.
The choices below were made by argument. None was measured against its alternative.

| Question | Chosen | Not chosen |
|---|---|---|
| Go and Python | Thin bindings to one C library, by cgo and ctypes | A reader in each: four decoders of one layout, and Python has no acquiring load |
| XXH3 | About 80 lines of our own, tested on keys of every length | `xxhash.h` would be the library's only dependency |
| What a caller gets | Copies, handed over once the floor has been checked. A match copies only what matched | Pointers into the file: every caller would have to check again after each use |
| A scan | One shard a call. It lists the keys of the index and the buckets, and then looks each up | A second copy of the rules for old images, tombstones and deadlines. One call for the whole table would outlast a view |
| A replaced file | Zeros are mapped over it, and its addresses go with its last view | Unmapping would crash a thread in mid-read. Counting holders alone lets one idle view keep a table in memory |
| The shared cases | A driver in each language answers a line protocol, while a Java test changes the table | Stored files: a file is valid for one boot, and shows no old view or growth |

## What went wrong

The C reader was written from the layout's page. Its one fault in the first run was ours: it took *timed* for the header's last bit, 55, where the page's widths add up to 54.
Text values with deadlines then read as empty, and 20 of the 29 tests failed.

## Trials

| The C reader, under the sanitizers | Result |
|---|---|
| 60 killed writers | 58,421 right views, 13 expired, none wrong |
| 1,000 damaged files | Every answer was right or refused |
| Control without the floor check | `KilledWritersTest` failed |
| Control without the checksums of rows and buckets | `DamagedFileTest` failed, in 300 rounds |

## Tuning

Variants alternated in one process, on 2 million rows and a very busy machine, so only the ratios in a row count. Times are nanoseconds for a key in batches of 16.

| Change | Before | After |
|---|---|---|
| A sieve with no branch on a tag; bases decoded on demand; eight digits printed at once; one inlined call | 604 | 405 |
| Prefetching the directory and a second line of slots | 405 | 374 |
| Eight lines of a row, not six. Ten gained nothing | 374 | 346 |
| Checking each row while only the next six load: dropped | 346 | 411 |
| AVX2 with a gather from the sieve: dropped | 309 | 310 |
| AVX2 with a Bloom filter in three registers, and printing kept out of line | 372 | 326 |

GCC took the inlined printing for cold code, and divided with `div`. A single lookup gained a fifth in all. About 85% of what is left of it waits for the directory, the slot and the row, one after another.

## Opening a view

Go read 0.18 million single keys a second, an eighth of C's rate. Each request made a new view, and a new view looked at the file's path, with two system calls. It now does so only when that is due.
A read from Go also makes three calls into C where it made seven, and one allocation for a row's text. In C, a view no longer copies a state that it already has.
With all of these, in one run on a busy machine, Go had a third of C's rate, and C 3.3 and 11.9 times LMDB's. We did not measure the changes apart, or profile Go.

## Not known

It has not run on aarch64 or with musl.
