# A subscriber's CPU

The target is 3% of a core at 2,000 changes a second. **It is not met.** On one machine with 300
subscribers, this cost is also what saturates the cores and spoils freshness.

## Method

The machine was shared, at a load of 65 to 140 on 32 cores, which inflates every figure: the old build
had measured 6.7% earlier. So old and new builds ran side by side, as `rig subscriber` processes attached to one
`bin/rig fleet --origins 1 --relays 1 --subscribers 1 --rows 100000 --script build,publish,steady:1100s`.
CPU is from `/proc/PID/task/*/schedstat`, and profiles are from `perf record -e cpu-clock -g` with
`-XX:+PreserveFramePointer` and `jcmd PID Compiler.perfmap`.

| Percent of a core, whole process; two runs of 170 s | Before | After |
|---|---|---|
| `conf/jvm/crowded` | 12.6, 12.1 | 9.2, 9.6 |
| With the optimising compiler | 9.1, 7.6 | 7.1, 7.6 |
| The same, without that compiler's own thread | 7.8, 7.0 | 6.0, 6.5 |

About 0.7 of each figure is the rig's own reads and records.

## What was found

The first guess was the cost of each batch. Short profiles had missed the larger one: **checkpoints**. While it
wrote one, a subscriber went from 8.5% to 20-22%, for about 20 s. It did so whenever the log passed a tenth of
the table, and as all subscribers see the same log, they all did so together.

| Change | Evidence |
|---|---|
| The limit for a checkpoint is scaled by a random 0.5 to 1.5 | Three subscribers had finished theirs within 6 s of each other. Not measured on a fleet |
| The least limit is 32 MiB, not 8 | Matters for tables under 320 MiB. The price is a longer replay at restart: a cold JVM took about 2.5 s for 20 MB of log |
| `Reclaimer` looks only at the shards that a scan has reached | It walked up to 4,096 parked shards in each step: 15% of samples during a checkpoint |
| A chunk is hashed once, not twice | Each SHA-256 was 7% of samples during a checkpoint; C1 has no intrinsic for it |
| Batches at hand are one step; arrays replace the maps of `Trail` and `Allocator`; `damagedShards` walks the directory | Measured together, between checkpoints: the loop went from 7.2% to 6.8% (five pairs of 10 s, each lower by 0.15 to 0.5) |

Merging batches gave far less than hoped. The profile is flat and mostly cache misses, one row at a time.

## What did not help

- Larger C1 inlining limits (`C1MaxInlineSize=120`): 17.6% on the loop and workers against 16.1%, in one
  pair of 8 s during a checkpoint. Dropped.
- `Allocator.allocate` was 12% of one profile, which looked like slabs being freed and taken again. It was
  `MADV_COLLAPSE`, once, as the table passed 128 MiB.

## What is left

| Share of samples before these changes, between checkpoints | Part | A way to cut it, and its price |
|---|---|---|
| 17% | The scrub | A lower rate: rot is noticed later |
| 10% | Frames and sockets | A longer frame interval: every change is older |
| 3% | Unpacking each batch twice, to verify and to apply | Keep the unpacked bytes in the window: memory |

## Second look: the cost is by the wake-up

A call tree under `conf/jvm/crowded`, with TLS, 150,000 rows and 24 subscribers on 8 cores, in percent of a core:

| Part | |
|---|---|
| Sockets, TLS and frames | 3.2 |
| Applying | 3.3 |
| The scrub, at 16 MiB/s | 2.1 |
| The rig's listener and reads | 0.9 |
| The whole process | 11.0 |

Reading the clock, 70 times a second, took 10 µs a call. After 20 ms asleep among other processes, a thread
finds every cache cold, so what it pays for is the code that it touches, however briefly. That is why the
profile is flat, and why merging batches gave so little. Only fewer frames or more compact code can help.

The scrub went down to 4 MiB/s, so a pass takes four minutes a GB. Standby frames went from 20 a second to 13.
Then six kinds of JVM followed one fleet side by side, four of each. Whole process, in three samples of 20 s:

| | After 1 minute | After 2 | After 5 |
|---|---|---|---|
| Default compilers | 7.0 | 6.6 | 4.9 |
| The same, with `-XX:+UseTransparentHugePages` | 5.9 | 8.4 | 6.6 |
| Optimising only after eight times as many calls | 7.9 | 9.0 | 6.3 |
| No optimising compiler | 7.1 | 6.8 | 8.7 |
| `conf/jvm/crowded` | 7.3 | 7.1 | 7.8 |
| The same, with huge pages | 6.5 | 8.9 | 8.1 |

Checkpoints fell into some samples, and are worth about 2. Code that runs 50 times a second takes minutes
to be optimised, so short runs overstate what a server pays. Even so, 3% is out of reach at 50 frames a
second on these machines, and fewer frames would give up the 50 ms of healthy freshness. We kept the freshness.

## Third look: a calm frame

Each frame also compared digests, tidied, planned and posted its health, which was 0.55 of the stream's 8.8 in a profile. Now a frame
that brings only changes is applied, and the rest runs every 250 ms. Shards keep their digests in two fields, tag names are compared
in a plain loop, and a step reads its rows' slots and images ahead, so that their cache misses overlap.

Builds followed one fleet side by side, two of each, with 100,000 rows, TLS and `conf/jvm/subscriber`, on five cores. Percent of a core
over 30 s, three minutes after the start. The child's polling of its standbys changed between the first two rows as well.

| | The stream's thread | Whole process |
|---|---|---|
| 3953f21 | 7.2, 7.0 | 9.1, 8.8 |
| Calm frames | 6.3, 6.0 | 8.5, 7.4 |
| Also reading ahead, and no map in the allocator | 5.9, 5.9 | 7.4, 7.9 |
| The same with a read every 20 s | 5.9; the other wrote a checkpoint | 6.8 |

Reading ahead gave 3%, here and 90 s later (6.1 and 5.9 against 5.7 and 5.7), where we had hoped for ten. The rig's listener is 0.45 of each
total and its reads 0.3, so the product alone takes about 6.3, with its compiler still at work. We did not measure a process that has run for hours.

| Left | Percent of a core |
|---|---|
| Applying 2,000 changes | 2.8 of 7.9 in a profile under `conf/jvm/crowded` |
| Sockets, TLS and frames | 3.0 |
| The scrub, which `scrubBytesPerSecond` now sets | 0.3 |
| Unpacking each batch a second time | 0.06, so it stays. It also checks the window's memory |
| A checkpoint, while it is written | 4 to 9 more |

## Fourth look: short frames

The target is now 3% at up to 250 frames a second. **It is still not met on a busy machine, and was not measured on a quiet one.** The floor, a program that reads,
decrypts, and copies and hashes a row for each change, is 0.9% at 200 frames a second on a quiet host and 3.2% on a busy one.

async-profiler for 25 s, on a subscriber with default flags, TLS, 100,000 rows and 200 frames a second, at a load of 46 on 32 cores. It was three minutes old, and rows were not yet compact.

| The stream's thread, percent of a core | 12.0 |
|---|---|
| Sleeping and waking in `epoll` | 1.3 |
| `recv`, of which over half sends the acknowledgement | 0.6 |
| Decrypting | 1.2 |
| The rest of Netty, mostly its pool of buffers | 1.1 |
| Decoding and verifying the frame, and taking it into the window | 1.7 |
| The table | 2.4 |
| The rest of applying | 1.0 |
| Waking a listener, if there is one. Its own thread takes 1.0 to 1.6 more | 1.0 |
| The scrub | 0.55 |
| All other periodic work | 0.3 |

We had hoped for one fault behind 22 µs a change, and there is none. Decrypting 700 bytes takes 40 µs, and one look into a `TreeMap` 10. As the second look
found, everything runs cold, and periodic work is only 7%.

| Change | Gave |
|---|---|
| Huge pages for the heap and the compiled code | The stream's thread went from 10.3 and 10.0 to 8.9 and 9.0, side by side on one fleet at a load of 130. About 17 MB more resident, with the changes below |
| Ticks in a list; the window searched from its end; the newest batch read with no chain of futures | Not measured alone. The profile had about 0.5 there |
| [Coded frames](stream-bytes.md) | They cost a call of zstd on every frame, and halve what is decrypted. Not measured alone |
| All three together, two fleets side by side at a load of 80 to 150 | 12.4 to 12.9 became 11.7 to 11.9, with the compilers still at work |

So coding gave back about half of what the others saved. What is left is spread over Netty, TLS and the kernel (4.2) and the table (2.4). A blocking
thread with its own TLS records would approach the floor, at the price of a second transport. Fewer frames remain the only large lever: `--frame-interval`.

## Fifth look: compact rows

Compact rows had made a subscriber dearer than in 0.1, when steady and in a refresh. Unless it says otherwise, each figure below is one run with 300,000 rows and TLS, on a 32-core AMD EPYC
virtual machine at a load of 20 to 35. Profiles are async-profiler's, and raise what they measure by a fifth or more.

### Steady

A profile of a process that was ten minutes old, in percent of a core:

| Part | Before | Change |
|---|---|---|
| Applying | 2.1 | Numbers are patched with no draft, and names are read ahead |
| The scrub | 1.6 | [A row is hashed from its ids and numbers](compact-rows.md), and a shard's rows are read ahead. 0.6 in a later profile, before the second |
| Sleeping and waking | 0.7 | None |
| `recv`, TLS and decoding | 1.1 | None |
| Choosing parents | 0.25 | It is done seldom while all is settled |
| Waking a listener, and its thread | 0.8 | None. Only a host with a listener pays it |
| The rig's reads and meters | 0.5 | Not the product's |
| Checkpoints, which fell outside the profile | 2.5 on average | Below |

The stream's thread and its workers went from 5.5 to 6.2% (two samples) to 4.1% (one, at fifteen minutes). That was before the scrub read ahead and parents were chosen seldom.

We had planned a CRC of the stored bytes for the scrub. It would catch rot, but not a row that the packer or the dictionary got wrong while its digest was right. The new digest made it needless.

`Table.apply` alone, on the rig's changes, with the builds side by side. *Paced* is 40 changes after each sleep of 20 ms, in four spells of 5 s.

| Microseconds a change | In a loop, with decoding | Paced |
|---|---|---|
| Before | 3.9 | 7.8 to 9.4 |
| Names and the allocator's books read ahead; a cell's two bits in one cache line | 3.5 | 6.5 to 8.3 |
| And `NumberSplicer`, with the new digest | 2.7 | 5.8 to 6.8 |

We expected reading ahead to close the gap between the two columns, and it did not. Paced, even lines that had just been read showed as slow, so we suspect cold code and branch history
more than data. This machine has no hardware counters to tell. `NumberSplicer` repeats what three operations do to a plain number, against the rule that applying is written once. It declines
every case with an outcome to decide, and `RowSplicerTest` holds it to the draft.

### Checkpoints were the largest part

A checkpoint of this table was due about every two minutes and took 3 s. The share does not depend on the table's size, and no run of 15 s shows it. Three runs each:

| Rows | Chunk, MB of rows | Write, s | Prepare for a load, s | On disk, MB |
|---|---|---|---|---|
| Spelled out and packed again | 1.3 | 2.8 to 3.4 | 0.63 to 0.78 | 83 |
| Kept packed | 1.3 | 2.1 to 2.2 | 0.38 to 0.62 | 83 |
| Kept packed | 2.6 | 1.5 to 2.1 | 0.34 to 0.45 | 78 |
| **Kept packed** | **5.2** | 1.1 to 1.2 | 0.29 to 0.35 | 74 |
| Kept packed | 10.4 | 0.9 to 1.0 | 0.26 to 0.35 | 73 |

So they now cost about 1% of a core. Larger chunks would cost a load more heap. Writing them less often would lengthen a restart's replay. Origins' snapshots still spell their rows out,
so that their bytes do not depend on one machine's dictionary. A checkpoint's rows keep the bit that marks them as patched, or a later snapshot would not share them.

### A delta's edits

Each edit was hashed and packed as a partial row. The stream's thread then unpacked the served row twice, hashed it, merged the two as text, and looked up every name to pack the result.
That path is needed only for a row that has changed since the delta's position. An image's header has the step that made it, so the table now remembers which step followed which position (`Steps`). Every older row takes its edit
as a change, in code that the stream keeps compiled.

| 30,000 edits, in a process two or three minutes old | Before, profiled | After |
|---|---|---|
| Placing | 0.26 s | 0.30 s |
| Replaying | 0.23 | 0.07 |
| Merging | 0.77 | 0.04 |

Warm, at 2 million rows, an edit takes 5 us and 0.6 more on a worker. In a real subscriber with 1 million rows, staging was charged 1.0 s, so 10 GB should take 12 to 20 s at the default half core. We did not run that size.

Slices were counted in rows, for a millisecond of compiled code, and the first ones of a night took many times that. They now end by the clock, after 0.4 ms. The longest in one refresh took 6 ms of
processor, at the switch. The longest task of all was the first sight of a rollout, at 12 ms. With 300 subscribers on separate machines, these changes and those to relays together took the refresh with relay faults from 317 to 584 ms to 151, in one run.

### A rewrite

Staging 1 GB is charged about 5.7 s: 3.5 to unpack, look up, rename and hash on workers, 1.1 to place, and the rest to read and replay. At half a core, 10 GB takes 95 s or more after the canaries, and `stagingCores` is the limit.

| Tried or weighed | Verdict |
|---|---|
| Reading the served rows ahead while placing | 0.69 to 1.39 s against 0.71 to 1.24 for 600,000 rows. Dropped |
| Reading an edit's names ahead | Halved the look-ups in a profile, but the whole was within the noise. Kept, as it is the same call that changes make |
| Every wave stages while it downloads | Not built. A table that kills its host when staged would reach the whole fleet with the canaries |
| Later waves trail the canaries' progress through the chunks | Not built. It would hide most of the staging behind the download, and needs that progress in the catalog |

### The compilers

In a young process they take as much as a refresh itself: 0.75 to 0.83 s beside 1.0 s of staging at 1 million rows, as the stage's branches throw away the stream's compiled code. Five subscribers
followed one fleet side by side. Seconds of the optimising compiler, one run:

| Flags | First load | The next 47 s | A 10% refresh | The stream's thread in those 47 s |
|---|---|---|---|---|
| **`conf/jvm/subscriber`** | 4.2 | 2.1 | 0.9 | 3.6 |
| `Tier4BackEdgeThreshold=1000000` | 3.4 | 1.1 | 0.9 | 3.9 |
| And `FreqInlineSize=100`, `InlineSmallCode=1000` | 2.3 | 0.7 | 0.6 | 3.8 |
| The first, and fewer loop optimisations | 3.9 | 1.5 | 0.9 | 3.9 |
| No optimising compiler | 0 | 0 | 0 | 3.8 |

Less inlining halves the compiler's time, and applied changes as quickly. But a sidecar then answered 175,000 and 181,000 pipelined `HGETALL` a second against 179,000 and 195,000, and a restart was no
quicker. The gain lasts minutes and the loss would last for good, so the flags stay as they were. A host that embeds the library has its own anyway.

**The target of 3% is still missed.** Warm, on this busy machine, the product takes about 4% and 1% more for checkpoints. In its first minutes the whole process takes 8 to 12%, with the compilers and the rig.
These changes were not timed in turn with a24d765.

## Sixth look: ten minutes old

One origin and one relay, TLS, 100,000 rows, on a machine at a load of 100 to 200. Percent of a core. Totals include about 0.5 for the rig's reads and listener.

### The compilers

A prototype had gained 1.4 by lowering the JVM's thresholds. Subscribers followed one fleet side by side, one of each:

| Flags | At 4 minutes: the stream's threads | Total | From 10 to 12 minutes: those threads | Total |
|---|---|---|---|---|
| **`conf/jvm/subscriber`** | 7.8 | 10.0 | 5.3 | 6.6 |
| Optimising after 2,000 calls, and no flushing of code | 5.4 | 10.3 | 5.0 | 6.8 |
| After 300 calls, as the prototype | 5.3 | 8.4 | 5.0 | 6.9 |
| And no flushing of code or concurrent refinement | 5.2 | 8.4 | 4.6 | 6.1 |
| And less inlining | 5.4 | 7.5 | 5.2 | 6.2 |
| No speculation, in place of that | 5.9 | 8.1 | 5.7 | 7.4 |

The gain is real at four minutes and within the noise at ten, so the flags stay. We had also guessed that each checkpoint has its code compiled again. The compiler's log showed one burst,
in the sixth minute, of 156 methods, and under 60 in each of the next four.

### The code

| Change | Gain by itself, from profiles |
|---|---|
| Three passes of the scrub in four test only checksums and the number of rows. The prototype's lower rate would have found rot later | Hashing was 0.28 to 0.37 |
| A version that is kept for a rollback is scrubbed only so | It had doubled the scrub for an hour after each refresh. Not measured alone |
| Its index is read ahead with the served one's | Not measured alone |
| A parent's features and epochs are not worked out again for each frame | About 0.1 |
| A step makes no stream and no map to find indexes that must grow | Up to 0.2 |

Then two fleets ran side by side, measured from 9 to 16 minutes of age. The machine was so busy that frames merged, to 37 a second, which flatters every row.

| | The stream's threads | Total |
|---|---|---|
| 0.3.0 | 3.9, 3.9 | 4.8, 4.9 |
| Before these changes | 4.1 | 5.6 |
| After | 4.0, 3.9 | 5.0, 4.9 |

So an old subscriber costs about what it did in 0.3.0, though [a young one costs more](batching.md#saved-slots), and **3% is still missed.** A warm profile before the last changes, of 6.2 in all:

| Part | Now | Floor |
|---|---|---|
| Waking, sockets and TLS | 1.0 | 0.3 to 0.5 for a whole C subscriber that copies and checksums a row for each change |
| Decoding frames and changes, with zstd | 0.9 | |
| The table | 2.3, or 11 µs a change | 0.5, at the 2.7 µs of a hot loop |
| The scrub | 0.7 | |
| Waking the listener | 0.3 | |

Netty's own share of the first row is about 0.3, so a second receive path was not built. The gap that matters is between a hot loop and 40 changes on cold caches, and no single function has over 0.25 of it.

## Seventh look: a young process

By thread, on the idle machine, half a minute after the start. Percent of a core.

| | The stream's threads | The optimising compiler | Total |
|---|---|---|---|
| 0.3.0, four runs | 5.1 to 5.4 | 1.9 to 2.4 | 8.8 to 9.0 |
| Before, four runs | 5.6 to 6.0 | 3.5 to 4.0 | 11.0 to 12.0 |
| **Less inlining, and loops compiled only with their methods,** three runs | 6.1 to 6.9 | 1.5 | 9.5 to 10.4 |

We had guessed at a checkpoint. Most of the loss was the compiler. Profiles of both releases showed no function with over 0.15 of the rest: there is just more code for each frame.
The flags win back two points, so **a young subscriber still costs one more than in 0.3.0.** The fifth look refused them, as a sidecar's pipelined reads fell by 2 to 7%. We did not measure that again,
and took them because every refresh sets the compiler to work.

Side by side on a busy machine, one process each, with the rig's 0.6:

| Flags | At 30 s | 3 minutes | 5 | 7 | 9; 10 |
|---|---|---|---|---|---|
| Those of 0.3.0 | 16.7 | 10.5 | 9.4 | 6.1 | 5.9; 5.6 |
| **Today's** | 14.7 | 9.3 | 7.5 | 6.0 | 5.0; 5.6 |
| And optimising after 5,000 calls, not 20,000 | 15.5 | 6.9 | 5.8 | 5.1 | 5.3; 5.6 |
| No optimising compiler | 11.0 | | | | 9.5 at 10 |

All that compile end up alike, so no flag reaches 3%. The third row is cheaper from the second minute to the eighth, and dearer in the first. We did not time it on the idle machine.

A relay's stream thread takes 6.2 to 7.2 against 5.7, and its compiler 4.2 to 5.2 against 3.5 to 4.1. Its profile is as flat, except for zstd, at a fifth of that thread.
Not unpacking the second and third copy of a frame might save half a point, and is not built.
