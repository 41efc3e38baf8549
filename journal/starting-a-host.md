# Starting a host

**A restart of 10 million rows on four cores takes 6.8 to 9.5 s at the worst time of day, where 0.4.1 took 11.9 to 18.6, and 4.7 to 7.9 s straight after a checkpoint.** The aim of 12 s after a crash is met.
The aim of 5 s for a planned reboot is missed for rows of 1 KB. A cold host takes 1.14 times the wire bound in a rollout, but 1.24 to 1.34 at the worst time of day, where 1.15 is the aim.
[The benchmarks](../docs/benchmarks.md#a-host) have the release's figures. The sections below are in the order of the work.

## The problem

A start paid for the length of the log, and for rows that it had already hashed once. With an aged snapshot a cold host took three times as long as with a fresh one, and in a rollout it loaded both versions.
At 100 million rows that came to 14 minutes by arithmetic, where five are allowed.

## Where the seconds go

`benchmarks/starts.py`, on four cores of an idle machine of 32, with 2,000 changes a second flowing and the files in the page cache. There were three runs, in turn with 6bf1838d, before workers took over the copying of an image.
*Late* is 4.3 to 4.5 million changes after the checkpoint, just before the next can be due.

| 10 million rows of 1 KB, in seconds | 0.4.1, late | Now, late | Now, fresh |
|---|---|---|---|
| **Until ready** | 14.2, 13.2, 14.0 | 9.5, 7.4, 8.1 | 5.5, 4.6, 5.0 |
| Of the middle run: before the checkpoint is opened, and until it is asked | 0.8 | 0.7 | 0.7 |
| Loading | 7.2 | 7.4, with the replay | 4.3 |
| Replaying afterwards | 6.1 | 0.04 | 0.08 |
| Processor: the table's thread and workers | 33.3 | 15.3 | 6.5 |
| Reading the disk, and its checksums | 3.0 | 2.2 | 2.1 |
| The compilers | 4.7 | 4.2 | 3.2 |
| All else | 2.3 | 2.1 | 1.4 |
| The cores stood idle, of their time | 23% | 27% | 34% |

Nothing waited for the network or the disk. The idle time is the JVM's start, and waiting for the one writer.

These are single runs of the last code, on four cores that the origin and the load shared, on a machine with a load of over 70. So they are upper bounds, and 0.4.1 was not run beside them.

| Start | Seconds | Processor: table, disk and network, compilers |
|---|---|---|
| 5 million rows of 50 bytes: fresh; late; cold on loopback | 3.1; 4.4; 8.4 | 2.8, 0.2, 2.4; 3.3, 0.2, 2.8; 10.2, 0.8, 5.1 |
| 1.5 million of 1 KB, cold at 100 Mbit/s, with 1.7 million changes, which is past the bound | 44.5 | 16.0, 4.0, 6.6 |
| The same with under 0.2 million | 39.2 | 10.6, 3.9, 5.0 |
| An eighth of it | 5.9, for 56 MB | 3.1, 0.9, 3.1 |

The two snapshots were 426 and 446 MB, or 34.0 and 35.7 s of the link. So those starts took 1.31 and 1.10 times the wire bound. In the first, the origin was cutting a snapshot on the same cores.

## Replaying

One thread drafted and linked every change in the order of time, and three helpers stood idle while it linked. A profile of a cold host with 5 million changes had 62% of the replay in working out rows, and 30% on that thread alone.

| Option | Why, or why not |
|---|---|
| Larger steps, grouped ahead by workers | At most 1.7 times by that profile. It cannot start before the table is whole, so a cold host's cores would still be idle while it downloads |
| A writer for each group | [Measured before](parallel-apply.md): no faster, and it needs four allocators in one shared file |
| Fresh images from a neighbour's memory | Not built. It costs a serving bidder 13 core-seconds by reckoning, and images are as large as snapshots, so the wire bound is the same |
| **Sort the log by shard, and replay each shard as it arrives** | Chosen. A row is written once for all its changes, shards need no order among them, and the work hides in the download. One mechanism serves cold hosts, restarts, origins and stages |

It costs memory: the log unpacked, up to an eighth of the table for one pass. Slabs of the table would have counted against the cap by themselves, but a shared file never gives them back. So it lies in memory of the process, and is counted.

An unread table stays a stage for all but its last thousand changes. Everything that can tell two histories apart happens where the table follows the log, and we did not want it twice.
The simulator's hosts take passes from 8 changes on, so its stories of lost versions and forks run through them. One of those found that an adoption's stage can stand at the old table's position by chance, and pass for level.

The first version did nothing for origins, and no test noticed. An origin's catalog does not list a version that it is still loading, which the test for a lost version took for a loss. A profile showed it.
With 3 million rows and changes, on four busy cores, an origin was then ready in 11 s against 14 and 15.

## Bounding the log

With the replay hidden, what is left of the log's cost is its bytes on the wire. A quarter of the snapshot would be 1.25 times the wire bound, so a snapshot is now cut at a sixteenth.
That makes four times as many cuts: 90 GB a day on each origin and relay for the brief's table, and about 900 GB at 100 million rows and 20,000 changes a second. Both are by arithmetic.
The rest after a cut was ten times its length, which at that size would have undone the bound. It is now three.

Origins could instead store deltas of changed rows every few minutes. But a changed row is 250 bytes where its change is 33, so those would be larger than the log unless keys repeat eight times.

## Images

[The layout](../docs/internals/images.md) is a kind of chunk under the usual manifest. So retention, erasure, the checksums of blocks, slices and the way back after a drain needed no change.

| Choice | The other way |
|---|---|
| The names are one chunk | A list in each chunk, as snapshots have. Reading and looking those up is 40% of the workers' time for a snapshot with 20,000 names |
| Rows are hashed as they are written | Trusting memory would save about 0.5 s a million rows, in the background. But a wrong row would then outlive the process |
| Buckets are made anew, and only used names are listed | Copying them as they lie, as the prototype did, keeps erased rows and their names |
| Keys are hashed again at the load | The first layout stored each slot's hash. A test that flips bytes behind the checksums showed that a wrong one gives "no such row", and no scrub finds it. Hashing a key costs 10 ns, and saves 3 bytes |
| The writer allocates, and workers copy | At first the writer copied too, and a fresh restart took 4.6 to 5.5 s with a third of the cores' time idle. The gain at that size has not been measured |
| An image is not made sure of again | A restart read its checkpoint twice, and wrote it once more, in case it had never been synced. That took 0.7 of 18 core-seconds |

**Writes to disk are as before.** The rule is still one checkpoint for a change in every 530 bytes of it, and an image of 10 million rows is 2,630 MB where the former checkpoint was 2,573.
In those runs the first came after 4.86 million changes, and after 5.27 with 0.4.1. At 2,000 changes a second that makes 94 and 84 GB a day. No run lasted a day.
Of small rows an image is 38% larger than the snapshot: 119 MB against 86. Its checkpoints then come so much less often.
A slice now counts only its own changes, so a tenth of a table at 20,000 changes a second writes those 94 GB and not ten times as much.

**No checkpoint is written at a clean stop.** It would save up to 3 s of the next start. But writing takes about 10 core-seconds and a sync of 2.6 GB, while the host has already left service, so it would be away no shorter.
It would pay only if a host were told of its stop some ten seconds ahead.

## Placing a snapshot beside a table

On [972 hosts](where-the-time-goes.md), the slowest were held up by the one thread that places staged rows. In a rewrite of 3 million rows here, it took 0.39 µs a row, and 62% of that was finding the served row to see whether it is equal.
Workers now do that, and pack buckets, and the thread takes 0.15 µs. Those are single profiles on a busy machine. The processor's total is no lower, and we have not run it on the slow machines.

## An empty host in a rollout

| Option | Outcome |
|---|---|
| Always load the new version, and wait for the wave | A table that loads in 2 s would wait minutes |
| Decide by the time until its wave | The catalog does not have the interval, which is each leader's setting |
| **Wait as long as the live version would take, if that is over 256 MiB** | Chosen. At worst a host takes three loads' time where it took one, if the waves are slow and nobody paused them |

With 2 million rows, 20,000 changes a second and one core, a host that started in a rollout was ready in 24 s, against 29 after it. With 0.4.1 that was 68 against 23.

An eighth of 4 million rows on one core took 9.8 s on a fresh snapshot. It took 15.8 s straight after a burst of three times the log that is now allowed, before the origin had cut another. With 0.4.1 those were 7.6 and 20.
Each is one run on a busy machine.

## A restart against its floor

These are core-seconds for a sidecar with 10 million rows, in the middle one of the benchmark's runs. The floors are the prototype's warm loops, or reckoned from a profile of 3 million rows.

| | Fresh | Late | Floor |
|---|---|---|---|
| The JVM's start, and all else | 1.5 | 1.7 | 0.5 s on one core, with the others idle |
| Reading 2.6 GB, and two checksums | 2.7 | 2.6 | 0.8: one copy out of the page cache, where we clear a buffer and copy three times |
| First touches, copying rows and indexing them | 8.4 | 8.4 | 4.4, of which the kernel's clearing of pages is 0.4 |
| Replaying 4.3 million changes | | 8.5 | None is known. It is 2 µs a change, with no hot spot |
| The compilers | 4.8 | 5.7 | None, with compiled code in the cache |
| The collector | 0.5 | 1.0 | |
| **Seconds on four cores** | **5.8** | **8.5** | **2.0; 4.1 with the replay as it is** |

The cores are 80% busy, so only less work helps. A third of it is the compilers and the slow code that runs until they are done. Each line below is a late restart of 3 million rows, six times in turn on a busy machine.

| Tried | Seconds; core-seconds, at the median | |
|---|---|---|
| The start-up cache as it was, with classes alone | 3.92; 13.1 | |
| **A cache for subscribers, trained on a load, an image and a replay (`Drill`)** | **3.23; 11.1** | Kept. It takes some seconds more to make, once |
| That with four compiler threads | 3.40; 11.4 | No gain |
| That with the JVM's usual thresholds | 3.43; 11.8 | No gain |
| No optimising compiler, in another three runs | 4.7 against 5.5, without the training | It would slow every later read |

Clearing an index by copies, and touching a huge page once where it was cleared twice, took 6% off the profile. They were not timed apart.

**At 10 million rows the gain does not show.** Those restarts took 8.2 to 8.6 s, against 7.4 to 9.5 before on another day, when the host had the machine to itself.
An embedded host, with no cache but a heap of 1 GB and the JVM's usual inlining, spent 12.5 core-seconds on the table where a sidecar spent 17. It also ran last, when more of the machine was idle, so the cause is open.
The sidecar's flags were chosen for its processor at rest, and are the first thing to try.

## Copying a snapshot on workers

On a real machine of eight cores, a restart of 100 million rows from downloaded snapshots took 40 s, and kept only 4.5 cores busy. In a profile here the writer had a fifth of a load's work, which allows five cores, and only six chunks were under way.
So a snapshot now goes as an image does: the writer allocates, and workers copy the rows and fill the indexes. A chunk that shares over a ninth of its rows goes the old way, as those need no copying. There are four more chunks under way than cores.
A cold load of 2 million rows and their log took the writer 2.1 to 2.2 core-seconds, against 2.5 to 2.8, in three runs each on a busy machine. The total was the same. It has not been timed on eight cores.

## A small disk

That host had 24 GB of disk for a snapshot of 9.9 GB. A checkpoint, the next one and a rewrite's download do not fit there, and a checkpoint that fails is tried again every ten seconds.

| Option | Why, or why not |
|---|---|
| Write none until there is room | The log then fills the disk, and erased rows stay on it |
| Delete the last before each write | A host would have no checkpoint for a fifth of the day |
| **Give it up when the host's own writing has left an eighth of its size free** | Chosen. It needs no forecast, and the gap is seconds |

On real processes, with a disk of 2.0 snapshots of 307 MB and 30,000 changes a second, it did that once in 110 s. No write failed, and the host restarted from its disk with right counters.
A second reader found that the first version also gave way to another program that filled the disk, which would have lost the only checkpoint for nothing.

## Slices

An eighth of a table of 42 MB downloaded 5 MB, and of 4 GB as text 120 MB of about 1,000. Chunks already ended with each sixteenth of a table, so nothing was changed.

## The link, second by second

Cold hosts still took 1.5 to 2.0 times their wire bound, with a third of their cores idle. So we recorded the link and the processor for each second of a start (`starts.py --trace`), and profiled every thread.

| Found | Change | Gain |
|---|---|---|
| At 1 Gbit/s the link ran at 100 to 120 MB/s, and then at 9 to 36 for the last 3 s. By the code, a pass took only an eighth of the table's size in log, and the next one fetched nothing until the load had ended | A first load's pass may take a third | The slow tail is gone from the trace. Two hosts took 25.1 to 26.7 s, against 29.2 and 29.3 on the same day with the old flags and more cores for their origin |
| Seven `CompileCommand` patterns lowered the thresholds of some packages. The JVM matched names against them for 1.2 to 1.5 core-seconds of a start, and its first compiler did twice the work | The JVM's own thresholds for all code, which are about what those packages had | A late restart of 2 million rows took 14.4 and 14.8 core-seconds against 17.0 and 18.2, in turn. At rest, two hosts of each kind side by side used the same processor time over seven minutes |
| Small rows made 890 bytes of garbage each. Over a third was entries that were made only to be read, and arrays that grew by doubling | Neither is made | An agent's collector took 1.9 to 2.0 core-seconds. It had taken 5.5 with a longer log, so this was not timed by itself |

Together they took that restart from 8.7 to 9.9 s to 6.3 to 7.0, three times in turn on two busy cores. **At 10 million rows on four cores no gain shows in a restart:** agents took 9.3 and 9.5 s, against 8.6 to 9.4 on another day with 6% less log.
Compiling is a fixed cost, so it counts for less there.

The benchmark was wrong in two ways, and part of the lower figures comes from mending it. It gave the table of small rows 1.6 million changes, where an origin cuts a snapshot at one million.
And its fresh checkpoint could have up to 0.8 million changes after it. A virtual machine's first touch of its memory also seems to have doubled some restarts, so all memory was touched before the last runs.

| Failed or rejected | Why |
|---|---|
| Reading an image's chunk from end to end before its rows are walked, to spare cache misses | 208 to 294 ms for 2 million rows, against 284 |
| No compiling from the start-up cache's profiles, or more code in the first compiler's quick tier | Within the noise, in two runs each |
| A checkpoint at a clean stop | Not built. Writing one takes about 10 core-seconds and a sync, and replaying takes 6 to 9 |
| Writing only the changed rows at a clean stop | Not built. It would write perhaps a tenth of the table and leave nothing to replay, so it is the way to 5 s. But it is a new stored format, which must also carry deletions and keep erasure's promise |
| The guess that the stream's delay throttles a cold host's download | On slow links the throttle acted, and the link stayed full. One run with small rows fell to 17 MB/s of 24 while its origin was due to cut a snapshot. That was not traced |

**Runs that gave no figures.** Every run of 0.4.1, and one of this release, passed the benchmark's limit of 125 or 100 s. The script then hung, and their output was lost.
Run again alone, with its origin on two cores as there, the rollout's table took 149 s and 115 s in all, mostly before the timed start. Every host became ready and met the digest.
So the limit was probably too short, though the lost logs cannot show that. The script now ends such a table and prints the others.

**A cold slice after a burst still misses.** An eighth of 4 million rows took 14.0 s on one core, against 8.4 on a fresh snapshot, where 1.5 times is the aim.
The burst writes three times the allowed log in 25 s, and the host starts before the origin has cut another snapshot. It was bound by its core, which replayed about 700,000 changes of its own in cold code.

## What stands in the way

- **A planned reboot is bound by the processor.** With 4.6 million changes an embedded host spends 15 core-seconds on the table, 2.5 on the disk and 10 on compiling, and four cores give 20 in 5 s. With no changes those are 5.6, 2.8 and 6.2.
- **An agent's table takes 4 to 8 core-seconds more.** Its shared file gets small pages, which the kernel then copies into huge ones. That is the likely cause, and was not measured alone.
- **The cold target leaves no room for a download of 20 s.** The log adds 1.1 s, packets' headers 1.0 and the JVM's start 1.4, which makes 1.18. For the target's 192 s the same sum is 1.11.
  The other 1.7 to 3.3 s are seconds in which the link ran at 84 to 110 MB/s. The origin had four cores for two hosts and 20,000 changes a second, and its window opens only when a host's busy thread confirms a block.
- **A small table's log is not held to a sixteenth,** as no snapshot is cut for under a million changes. Past that, the log still grows while the cut is made.
- **A disk that is not cached** adds its time: 2.6 s at 1 GB/s, mostly beside the computing. It was not measured.
- **A snapshot's lists of names** are a quarter of the work on its rows. One list for a snapshot would need a new format on the wire.
