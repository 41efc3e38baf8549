# What slows a change during a refresh

**The problem.** The slowest change took 29 ms at rest and up to 81 in a refresh, where 1.5 times is the aim. Beside a first publish of
200 million rows, a quiet table took 203 ms against 100. We had blamed nice threads, and less niceness had not helped.

So `benchmarks/stalls.py` now times a small sync and a short sleep in processes of their own, reads each JVM's pauses, and blames each slow change on the stall that overlaps it most.
With 40 million rows, the 164 changes over 50 ms had: 85 a sync, of up to 45 ms; 36 a host's collection; 23 a wait for a safepoint; 17 the scheduler.

## Syncs

Tables were flushed every 8 MB, which gives the disk all of that at once. Three scripts wrote 120 MB/s each on a busy machine, beside one that synced a byte every 5 ms. Each way ran twice.

| The large files | The small sync at 99%, ms | At worst |
|---|---|---|
| None, once | 0.9 | 1.1 |
| `fsync` every 8 MB | 17, 16 | 23, 19 |
| **`sync_file_range` by 512 KB** | 3.3, 4.0 | 7.8, 7.0 |
| `msync` by 1 MB | 1.6, 2.5 | 5.2, 4.8 |

`msync` flushes the device at every step, which we expect to cost a slow disk much of its speed. `Writeback` uses `sync_file_range`, in steps of 1 MB, and the old sync follows.

## Safepoints

A profile of something else showed `ZstdBinding.downcallCritical`. zstd-jni 1.6 passes arrays to *critical* calls, during which the thread cannot stop.
So each collection waited, with all other threads stopped, until every worker had packed its megabytes. Niceness only lengthened that.
Its calls on direct buffers are ordinary ones, so from 128 KB `Compression` copies through native memory. The bytes are the same. It was not timed apart.

## The host's link

The slowest change of a 10% refresh came 0.2 s after the commit, was saved in 11 ms, and overlapped no stall of over 6. That is when the delta crosses the link.
A download slows once the stream is 30 ms late, but one of 9 MB is over by then. Such a delta now comes a chunk at a time for its first second. Simulated, by `SmallDeltaTest`:

| Hosts on one relay | The slowest frame, ms: before, after | The download, s |
|---|---|---|
| 2 | 21, 5 | 0.4, 1.1 |
| 20 | 43, 27 | 0.5, 1.2 |

The benchmark was wrong too: its reads crossed the capped link, so it met that queue twice. They now start inside the host.
A rewrite still keeps up to 30 ms of queue. [Shorter windows](swarm.md) cost download time, and it has only 8 of its 150 s to spare.

## The host's own thread

We timed each task of the stream's loop, in processor time and without the start-up cache. A process's first refresh had three of 8 to 16 ms: choosing the route, finishing the stage, and the switch.
All are cold code. Hashing a delta's keys moved to the workers. The host's collections looked long, at 25 to 50 ms on crowded cores, but took only 9 ms of processor each.

## Results

| One run each | Before | After |
|---|---|---|
| The slowest change of a 10% refresh at 10 GB, and at rest, ms. The shape and the probe differ too | 60, 25 | 46, 27 |
| Beside 200 million rows: changes over 100 ms | 88 of 4,216 | 10 of 3,958 |
| The slowest, ms | 203 | 154 |
| The cores' wait for the machine's own host, s | 1,432 | 654 |

Both targets were still missed. The second large run also kept the fleet's files off the origins' disk, so not all of its gain is ours.
Its 163 changes over 50 ms had: 65 the relay's collection, of up to 129 ms; 59 a sync, up to 34; 18 the scheduler; 9 a safepoint; 6 a host's collection.

## The relay

We could not reproduce its pauses. One that passed 600 MB in chunks of that size to two hosts paused for 18 ms at most, on three crowded cores.
We suspected a heap that grows and is touched inside a pause, or 23 collector threads that each need a core.

With `-Xms160m -XX:ParallelGCThreads=2`, none of 3,577 changes took over 100 ms, and the slowest took 94. But that run's cores waited only 22 s for their host, so it does not show what the flags gain.
It does show the cause. The three longest of 410 pauses took 48 to 66 ms, mostly in the kernel while objects were copied, with the heap grown to 168 or 174 MB.
So 160 MB is still a little short. A larger heap was not timed.
