# Adopting only what differs

After a restore or a takeover, every host downloaded the whole table, though it held nearly the same rows.

## What can be saved

There are 4,096 shards, so n differing rows leave about e^(-n/4096) of them equal: 92% for 320 rows, and 9% for 10,000. A chunk of several shards does worse in proportion.
At 2,000 changes a second, a backup that is a minute old differs in every shard. So comparing shards helps a table that is mostly built, or one that was restored from a host's own backup. A busy table needs a comparison of rows, which is not built.

| Option | Judgement |
|---|---|
| Pack the host's rows again, and compare the chunks' hashes | It needs no new field. But the order of rows within a shard is not fixed |
| The manifest's 64 digests of groups | 300 rows touch them all |
| Share the served shards with the stage, as a repair does | They stand at a position of another log, and a stage is whole only at its table's position |
| **A digest for each chunk, and equal chunks made from the served rows** | Chosen. The stage, its checks and its replay stay as they are. Builds have every row's digest at hand |

The price is packing those rows, and that the snapshot is not whole on the disk. The host writes a checkpoint at once.

In `AdoptionNightsTest`, a restore loses writes to two rows of 15,000, and the host fetches 2 chunks of 26.
At first it still fetched all 15 MB. We suspected the comparison, but hosts also fetch a build before it commits. One that is on a former log no longer does.
After a takeover it fetches the same 1.25 of 15.5 MB. A host with half of the table fetches 1.9 of its 8.0 MB.
Not measured: the time at 10 GB. Not tested: a chunk whose rows have rotted, which is fetched after all.
