# The pace of commits, and where a change's time goes

A busy table was saved every 10 ms, so a host that asked for frames more often than that gained nothing. A change took about 40 ms in the worst second, where Valkey takes 4 to 10.
Now the writer and the leader shorten their gap in step with the shortest `--frame-interval` that any host of the table asks for. At 1 ms a write waits for no timer. By default a busy table is saved as before.

[A later entry](cost-of-a-change.md) has the floor, and the cuts that followed.

*The large machine* has 32 virtual AMD cores, and runs three origins, three relays and 16 hosts with TLS, at 2,000 changes/s, in JVMs about 25 s old. *Four cores* are of a busy machine, so trust only their ratios.

## Hop by hop

A Java agent stamped every write at each step, in one run of each on the large machine. Cells are microseconds: the median, and the mean over the slowest 1%. The end is when the last of the 16 hosts shows the change.

| Step | Busy, 0.4.1 | Busy, hosts at 1 ms | Quiet, 0.4.1 | Quiet, hosts at 1 ms |
|---|---|---|---|---|
| The rig's own lateness | 921; 994 | 968; 1,035 | 135; 194 | 135; 144 |
| **In the writer** | **4,834; 8,666** | 61; 420 | 91; 93 | 87; 84 |
| To its socket's thread | 112; 147 | 85; 319 | 122; 950 | 106; 2,388 |
| To the leader | 250; 365 | 121; 226 | 245; 1,795 | 170; 191 |
| Parsing | 85; 130 | 19; 42 | 76; 474 | 53; 46 |
| The check, and to Raft's thread | 228; 316 | 109; 188 | 143; 1,292 | 127; 139 |
| To a follower | 325; 424 | 196; 246 | 323; 405 | 299; 314 |
| To its disk's thread | 92; 133 | 77; 205 | 95; 123 | 90; 614 |
| The sync | 421; 502 | 316; 454 | 444; 664 | 429; 414 |
| The answer to the leader | 235; 279 | 186; 329 | 218; 612 | 206; 402 |
| Commit and apply | 232; 398 | 41; 198 | 163; 586 | 99; 120 |
| **To the first relay,** with the wait for a slot | **1,289; 12,505** | 202; 285 | 440; 882 | 321; 307 |
| **To the last host** | 2,363; 3,085 | 621; **6,074** | **1,630**; 2,036 | **1,194**; 2,056 |
| Decoding | 113; 121 | 32; 38 | 78; 94 | 45; 96 |
| Applying, and the listener's thread | 1,031; 2,920 | 364; **2,282** | 629; 713 | 441; 514 |
| **In all** | 17,576; 30,992 | 3,876; 12,348 | 5,387; 10,920 | 4,255; 7,835 |

- **Two timers were two thirds of a busy table's slowest changes,** and both are gone at 1 ms.
- **What is left is waking.** A change wakes twelve threads and a disk in turn. One hand-off that does nothing else takes 60 to 120 µs here, and a socket 200 to 300. A relay's five sends wake five idle cores one after the other.
  Valkey's change passes three servers and no disk, and its median is 1.2 ms.
- **The slowest 1% at 1 ms is in relays and hosts.** We think that it is their collections: a host on four cores paused for 2 ms every 19 s at the default interval, and 16 hosts with 18 times the frames meet one every second. That was not traced.
- Slots of 1 ms are not compressed. The two quiet columns differ by 0.55 ms where that happens, so a lone change now goes uncompressed by default too, and so does everything to a relay in the region.

## Always at once, or on demand

The first plan was that a writer and the leader always send at once when nothing is in flight. One host that asks for 1 ms has that effect, so its neighbour shows the price. Four cores, one origin, 2,000 changes/s, one run each:

| | Nobody asks: 100 batches a second | About 900 |
|---|---|---|
| The stored log, KB/s | 108 | **213** |
| A host at the default 20 ms, % of a core; KB/s | 4.0; 94 | **5.1**; 92 |
| The origin, % of a core | 21 | **72** |
| The host that asks | | 11.9; 258 |

A host of a slice would also pay 15 to 35 bytes of proof for every batch, which is up to 28 KB/s for each busy table. Hosts at 20 ms would gain 2 to 4 ms. So the default keeps its timers.

| Option | Verdict |
|---|---|
| Always at once | Lost, as above |
| The leader alone paces, and writers always send at once | Not built. A writer's next request follows an answer, just after the beat, so changes would wait twice |
| Commit at once, and close a batch only on the beat | Not built. It quickens the writer's answer and nothing else, and the ledger would hold changes that are in no batch |
| Compress the stored log by the block | Not built. It would mend the log's size, and not what hosts pay |
| **The gap is a quarter of the shortest interval that is asked for** | Chosen. At 20 ms that is the old gap. The wish goes up the tree, the origins tell each other, and each confirmation tells the writer |

## What an entry costs

At 930 entries a second on four cores, in percent of a core. The profile is flat, and most of it is paid on cold caches.

| | Leader | Follower |
|---|---|---|
| The request: TLS, parsing, the check, the answer | 14.4 | |
| Raft's sends and receives, and sleeping | 11.8 | 9.2 |
| The sync's thread, of which the kernel has half | 9.6 | 9.1 |
| Applying | 6.1 | 4.9 |
| The rest of Raft's thread | 6.0 | 2.7 |
| Frames to two relays | 6.9 | 7 |

So an entry still costs **about 0.55 ms at the leader and 0.32 at a follower**, now with its frames to the relays. That is no gain that we can show. The floor is the sync's 0.09 ms of processor, and about 0.02 for each message.

| Tried or weighed | Result |
|---|---|
| In a dense run the next entry tells followers of a commit | Kept: two of the leader's four sends, and one of a follower's three wake-ups. Not timed alone. A second reader saw that a caller who awaits commands at a follower would stall for a tick, so those are told at once |
| [Sending past Netty's queues](one-frame.md#a-frame-at-the-relay) | Kept. It came after this profile |
| `O_DIRECT` with `O_DSYNC`, in place of a write and `fdatasync` | Nothing: 345 to 358 µs against 363 to 368, and the same processor time |
| Syncing on Raft's own thread | Not built. It saves two hand-offs, and a hung disk would stop the heartbeats |
| One entry for all members' ticks | Not built. An idle origin takes 10 to 12%, half of it on Raft's threads, which wake 600 times a second. This would save about 1.5 points on three machines |

## Results

Three runs of each in turn on the large machine, with the script of [the benchmarks](benchmarks-0.4.md#beside-030-valkey-and-kafka). Times are ms in the worst second. Every check passed.
**The machine's host was busy in the first two rounds:** its cores waited 499, 49 and 1 s in all during the runs of 0.4.1 and Valkey, and 406, 123 and 11 s during the new ones.

| | Target | 0.4.1 | Now | Now, at 1 ms | Valkey |
|---|---|---|---|---|---|
| Busy | 1.5 x Valkey at 1 ms | 40, 44, 45 | 39, 42, 53 | 41, 58, **14** | 38, 10, 9 |
| Its median change | | 19, 22, 20 | 19, 18, 25 | 8.3, 13, **3.8** | 4.1, 1.2, 1.2 |
| Quiet | 5 | 13, 23, 14 | 14, 13, 12 | 8.3 in the stamped run | |
| A refresh, a relay killed and one frozen | A quarter of Valkey at 1 ms; half by default | 76, 68, 51 | 137, 65, 64 | 49, 87, **29** | 112, 103, 101 |
| The leader killed | 60 | 90, 83, 78 | 70, 101, 82 | 82, 74, 71 | |
| A host, % of a core | Valkey's at 1 ms | 9.2, 11.4, 9.1 | 9.1, 8.4, 9.9 | 34, 34, 29 | 11.4, 8.5, 8.6 |

**Every target is missed.** In the one calm round, 1 ms is three times as fresh as 0.4.1, at 1.6 times Valkey's worst second and 0.29 of its refresh. It suffers more than the default when cores are scarce, as it wakes each thread nine times as often.
The hosts' figures are of code that is not yet optimised, with the rig's listener. An older host with neither took 12%.

Nothing was changed in elections. A killed leader costs 22 ms for a missed heartbeat, up to 10 for the next tick, three syncs and cold code. The script also froze the leader, 7 s after the kill.
That took 400 to 640 ms in both releases. We take it for the longer patience that a new process is given, so it is no measure of the 100 ms.

## The ways in

Single changes to an embedded host, on four cores with no TLS, one run. Cells are ms from when a change was due: the median, and the 99th percentile. Attached readers were not timed.

| | 1,000 a second | 20 a second |
|---|---|---|
| `Writer` | 14; 27 | 5.0; 11 |
| HTTP, from 16 callers | 17; 33 | 4.3; 12 |
| `write --follow`, a pipe | 15; 30 | 4.6; 11 |
| `write --follow`, a file | 17; 32 | 6.7; 14 |
| Kafka, six partitions | **31; 61** | 6.0; 25 |

A followed file was the worst when quiet, at 12 ms against a pipe's 2.5 in an earlier run. It was polled every 20 ms, and now every 2 while it grows.

**Kafka was the worst when busy.** By reading, a record waits for up to three of the connector's rounds: the consumer fetches ahead as a poll returns, so each poll gives what was there a round ago.
A round has a question to the broker and the leader's beat in it. [A second poll](cost-of-a-change.md#each-step) now comes before each save. With a host at 1 ms the median was 11.
