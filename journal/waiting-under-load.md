# Writes wait only under load

## The problem

A change waited up to 2.5 ms in its `Writer` and up to 5 more at the leader, as soon as two overlapped. Yet an origin was dear: 43% of a core for a leader
at 2,000 changes/s, against an aim of 25, and 29 for a follower against 18.

A profile of origins at eight minutes of age showed no function to blame. Of a follower, Raft's loop and its syncs took 68%, in parts of 2 to 9% each: the sync,
sends, receives, TLS, waking, decoding and applying. All are paid for each entry, on caches that have gone cold since the last, and hardly for each change.
So the one lever is the number of entries.

## The options

Three origins with TLS at 2,000 changes/s, on a busy machine, from `/proc/PID/task/*/schedstat`. Each is one run, so compare the wake-ups rather than the times.

| Entries a second | A follower's loop and syncs: % of a core; wake-ups a second | The leader's, with its HTTP thread |
|---|---|---|
| 30: idle, with ticks alone | 8.7; 500 | 10.1; 560 |
| 200: a gap of 5 ms | 22.4; 1,720 | 37.1; 2,380 |
| **100: a gap of 10 ms** | 18.7; 1,110, in a younger JVM | 30.3; 1,600 |

| Option | Judgement |
|---|---|
| A fixed gap of 10 ms | It halves the rate of callers that await each answer |
| A gap that grows with the size of the last batch | Fifty such callers make a large batch too |
| **Double the gap while its second half brings writes** | Chosen: `BatchPacer`. Those callers lose one gap in 17, to the trial of a longer one |
| The same gap in the `Writer` and the leader | A token bucket that has once run dry never refills at equal rates, so changes would wait twice for good. The leader's is 4% shorter |
| Pacing the Kafka connector | Not built. It has no wait of its own: it sends what a poll gave, and polls again once that is saved, so its batches already follow the load |
| Telling followers of a commit with the next entry | Not built. It would save about a point each, and put two origins 10 ms behind |

A busy table's frames leave every 20 ms, so the longer gap costs its hosts little. It does cost writers: in the median second, the slowest answer rose from
13 to 18 ms to 18 to 24, while freshness went from 31 to 44 ms to 31 to 49 (three runs each in turn with 0.3.0, with three fleets on one machine).

Ticks used to share the beat's entries. They now wait up to 12 ms for a write, if writes are flowing, which saves up to 30 entries a second.

## Smaller changes

These were not timed apart. The figures are their parts in the profiles.

| Change | Was |
|---|---|
| Chores run on one beat | 250 wake-ups a second, and 2.7 points, with the rest of the control loop |
| The young collector's timer is 6 s, not 2 | 1.3 points |
| A follower that acknowledges entries leaves heartbeats unanswered | 100 wake-ups a second at the leader |
| The search for old log stops at the first batch | 0.2 points |

## Does an origin write a hundred times its log?

Its counter said so: an idle origin was charged 1.2 to 2.0 MB/s, and a busy one 3.0 to 5.5 for 0.2 MB/s of changes. We wrote 900 bytes at a time into a zeroed
file, on ext4 in a loop device of its own, and read both the process's counter and the device's.

| Zeros written in | Sync | Counted, KB a write | Reached the device |
|---|---|---|---|
| 120 KiB | `fsync` | 40 to 48 | 17.2 |
| 120 KiB | `fdatasync` | 48 | 5.0 |
| 4 KiB | `fsync` | 5.0 | 17.2 |
| **4 KiB** | **`fdatasync`** | **5.0** | **5.0** |

So most of it was counting: Linux caches a long write as one large page, and charges all of that page whenever it is dirtied. But 19 times was real, as
`fsync` also commits the file's times through the file system's journal. An [earlier trial](origin-speed.md#the-processor) of `fdatasync` had looked only at processor time.
An idle origin is now charged 0.13 MB/s. A busy one was charged 1.6 in a window of 10 s that held a new spare file of 8 MiB. The floor is one block for each sync.

## Behind Kafka

A healthy second has 65 to 75 ms, against 31 to 49 from a `Writer`. The leader copied the list of all sources twice for each request, to find one, and now looks it up. That was not timed.

One request for all partitions is **not built**. By reading alone, it would gain less than we had thought, since a poll's requests already share a connection, its flushes and mostly an entry.
A likelier cause of the delay is that the consumer sends its next fetch as a poll returns. Its answer is a whole save old when the next poll takes it, so a record can wait three saves, not two. A second poll before each save would test that.

## Ten minutes at 200,000 changes a second

One run on 2f448ee6, with three origins, three relays, four subscribers and TLS on 32 cores. All 120.8 million changes and 24,142 reads agreed with the model, and the leader stayed.
The median second had 64 ms. Two seconds of the 600 passed the target of 250, with 320 and 273, and they were neighbours. The next worst had 205.

In the worst, saving alone took 242 ms. The hypervisor stole up to 39% of the cores' time then, and an origin's thread waited 255 ms for a core, while the disk's pressure was 4%.
So we put the miss down to the shared host, but it is a miss, and the run was not repeated. Nothing grew: an origin took 143 to 155% of a core and 2.2 to 2.4 GB in each quarter of the run. Its disk ended at 4.8 GB.

## Large writes

A large write was encoded on a follower's Raft loop, decoded on the leader's, and encoded there again, while every table's commits waited.
Its caller's thread now encodes it, and its table's own loop decodes it. In one run of `bin/rig tables neighbours --rows 100000 --duration 8s` on 11dd042f, the quiet table's worst was 84 ms
beside a flood of large writes and 71 beside imports. Both are inside the earlier ranges, so no gain is shown. A cold cluster still took 170, against an aim of 100.
