# A dry run understated the memory of mixed rows

**Found by** an independent test of draining.

**How it showed.** With 58% of a million rows at 100 bytes and the rest at 10, it said 87 MB, and the table took 119 MB. A host with a cap of 1.1 times the forecast never loaded.

**Cause.** The forecast put all rows in buckets if their mean size was small. A shard gets buckets only if most of its rows are small, and then only for those.

**Fix.** The first chunk of each snapshot, which is a random sample, states how many of its rows are small. Dry runs, hosts and limits of size go by that. A snapshot of an earlier release has no count, and is judged by the mean.

**Test.** `FootprintTest`.

**Cost.** One chunk of each snapshot is unpacked again, about a megabyte.
