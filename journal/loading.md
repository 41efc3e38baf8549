# Loading a table without holding up the stream

The stream's thread is also the table's one writer. On [separate machines](separate-machines.md) a subscriber
spent 40 s of processor on a 1 GB load, and a refresh delayed changes by 300 to 1,000 ms.

All figures are for 1 million rows (1.11 GB, 446 MB compressed) with TLS, on six cores of a virtual machine
whose other cores were overloaded. The same run varied by a third, mostly in the first touch of memory.

## Where the time went

async-profiler, one subscriber's first load over loopback, one run each. The middle column has only the
changes to the store.

| Seconds of processor | Before | Store changed |
|---|---|---|
| The compilers | 5.2 | 4.3 |
| Workers: zstd, row hashes, and then first touches too | 2.9 | 3.0 |
| The bulk loop: TLS, frames, the swarm | 2.2 | 1.7 |
| Bulk workers: SHA-256, the disk, block checksums | 2.0 | 1.7 |
| The stream's thread, of which about 0.3 s in every 5 is live changes | 2.1 in 15 s | 0.9 in 10 s |
| All | 14.9 | 12.0 |

## The writer still copies the rows

The plan was to build whole shards on workers and have the writer only link them in. The profile made that
needless: copying a gigabyte took the writer 0.19 s. Shards built elsewhere would need an allocator shared
between threads, and a way to close a table under a worker that is writing to it. What held the thread was
this:

| Cause | Measured | Now |
|---|---|---|
| The first touch of a huge page | In C: 1.5 to 2.1 s a GB and up to 8.6 ms a page, against 0.04 s a GB once resident. The machine returns free pages to its host, which is probably why | Workers keep a few resident (`Spares`) and give freed ones back. Collapsing is gone: each size's first slab stays on small pages |
| A whole stage summed its 4,096 shards for every batch that it replayed or followed | 0.27 s in one 10% refresh | The sum is kept in step |
| A chunk was placed in one go | Not timed; a 10 GB table's has 2,500 rows | 1,000 rows at a time, also within a shard |

The touch is a call to `memset`. A fault in Java code would hold up every safepoint, and
`MADV_POPULATE_WRITE` was no faster (2.1 s against 1.5).

## The 5 s after a load

We suspected folding and the checkpoint. The causes were elsewhere:

- A subscriber counted as ready while up to 1 s behind. That limit is now 250 ms.
- Each subscriber synced its 446 MB at once, and on one machine the origins' Raft log waited behind it. The
  time until a change was *saved* reached 246 and 208 ms after two loads. With a flush every 8 MiB it was 14 to
  38 ms after four.

## What cut the total

| Change | Effect |
|---|---|
| Chunks three times as large | Each chunk changes threads six times on its way. The swarm alone went from 8.6 to 6.9 s a subscriber, and from 1.26 to 1.19 times the wire bound. Simulated, where work is free, 109, 218, 327 and 436 KB took 1.09, 1.10, 1.12 and 1.16 times the bound, so we stopped at 327 |
| Two CRCs in place of XXH3 for blocks on disk | 0.11 to 0.51 s, by how soon XXH3 was compiled; now 0.07 |
| Reused buffers for unpacking, and one block of scratch for the disk | A small heap had been in one concurrent collection after another: 65 in a run, with pauses of up to 22 ms. With the flags for the heap, 8 in three loads |
| The optimising compiler waits four times as long | It compiled 741 methods in a load, mostly Netty's and the JDK's. Its time fell from 2.5 s to 1.1 to 1.5 |
| The checkpoint waits about 5 minutes a GB after a delta | Nothing is saved for certain: the 5 s a GB of writing moves away from the refresh, and is spread over the fleet. At 2,000 changes/s the log brings one on every 9 minutes anyway |

Eight times the thresholds left the compiler 0.6 s, but six minutes after the start the whole process still
took 6.3% of a core against 4.9%. We chose four times, and did not measure its steady cost. Raising them only
for the bulk plane's packages saved 0.9 s and cost the bulk threads about as much. Less inlining saved 0.6 s.

The budget for staging was charged by the wall clock. Once workers yielded to everything else, their wait for a
core was charged too, and on a saturated machine staging went on for about 8 s after its download. It is now
charged by processor time, [except on the stream's thread](scheduling.md).

## Results

```sh
bin/rig fleet --network reference --tls --full-jvms --origins 1 --relays 2 --subscribers 4 --rows 1000000 --script \
  build,publish:one-wave,steady:5s,build:10,publish:one-wave,steady:3s,rewrite:100,publish:one-wave,steady:5s
```

| | 0.1.0, one run | Now |
|---|---|---|
| First load, over the wire bound | 1.20 | 1.29 and 1.29; 1.67 beside a build on the same cores |
| Every row rewritten | 1.05 | 1.16 and 1.18 |
| The same two by a subscriber's log, from fetching to the switch | 21.8 and 20.1 s | 22.3 and 21.2 s |
| 10% refresh | 3.2 s | 3.0 and 3.0 s |
| Worst freshness, 100%: 10% refresh | 555 ms | 101 and 185 ms, of which 52 and 167 until saved |
| In the rewrite | 571 ms | 86 and 84 ms |
| In the 5 s after it | 534 ms | 57 and 53 ms |
| A subscriber's processor over the first load | About 19 s | About 15 s |

The stream and the origins changed between the two as well, so the freshness is not this work's alone. With
a core for each subscriber the load is no faster than before: the wire is the limit there. The older ratios
flatter it, as that `publish` returned over a second after the fleet had started.

**The aim of 6 s of processor a GB is missed.** Three sidecars that load at once over loopback take 10.0, 11.8
and 13.1 s each, with about 2 s of starting. Held to the wire's pace the same work costs more, probably because
every wake-up finds cold caches. zstd (1.1 to 2.0 s), first touches (0.5 to 2), SHA-256 (0.4) and row hashes
(0.3) are a floor of about 3.5 s. Landing chunks in batches, and sending recent ones from memory, were not tried.

A restart, from `fetching the checkpoint` to the switch, with the files in memory:

| Cores | Seconds for 1.11 GB |
|---|---|
| 1 | 4.1, 4.3, 5.2 |
| 2 | 2.6, 2.7, 3.5 |
| 4 | 1.8, 2.1, 3.3 |

The target of 3 s a GB is met on four cores, in two of three runs on two, and missed on one.
