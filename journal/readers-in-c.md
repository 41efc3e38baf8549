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

## Not known

`benchmarks/attached.sh` compares it with LMDB, which gets the same packed rows and the same matching code. It has not been run on a quiet machine, and nothing has been tuned.
The targets are 3 times LMDB's rate, 10 times in batches, and a first read in 5 ms, at 10 million rows.
A trial of the script, with 3,000 rows on an overloaded machine, gave 1.3 and 1.6 times. At that size little misses the cache, so matching, which both sides share, is probably most of the time. Tune it first.

It has not run on aarch64, with musl, or in a time namespace.
