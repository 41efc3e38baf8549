# What a change costs on its way

[Short frames](pace-of-commits.md) had missed every target for the stream. This entry measures the floor, profiles each hop against it, and says what was cut and what stands in the way.
**A killed leader and a young host became clearly cheaper. What an entry costs, a quiet table and an old host did not.**

*The large machine* has 32 virtual AMD cores. *Four cores* are of a busy Intel machine, in single runs, so trust only their ratios. [The next entry](edge-of-a-slot.md) follows up what this one left open.

## The floor

`benchmarks/stream.py floor` is a C program with the processes, sockets and syncs of three origins, three relays and 16 hosts, and no TLS or work. One run of each on the large machine, before this entry's changes, with hosts at 1 ms:

| | The floor | Tidemark | Valkey |
|---|---|---|---|
| A quiet table: the median change; the worst, ms | 1.3; 2.3 | 4.4; 8.0 | |
| A busy one | 1.0; 3.7 | 3.6; 17 | 1.2; 8 |
| The leader, % of a core at about 1,000 entries a second | 25 | 96 | |
| A follower | 9 | 64 | |
| A host | 2.1 | 30 | 9 |

The rig sends a busy table's changes up to 1 ms late, as it does for Valkey, and the floor does not. A quiet change's 4.4 ms were 0.3 in the writer, 1.5 to its commit, 0.3 to a relay, **1.3 to the last host** and 0.6 in that host.

## Where the rest goes

**It is cold code, and no one place.** On four cores, 79% of a leader's samples and 94% of a host's were outside the kernel. No Java method had over 2%, and hashing one small record took 2% of a relay.
A thread that has slept a millisecond pays for every line of code that it touches.

| A leader at 1 ms | % of its samples | A host's thread | % |
|---|---|---|---|
| Raft's thread: sockets and TLS; applying; the rest | 15; 10; 12 | Sockets, Netty and TLS | 33 |
| The request's thread | 22 | Decoding and taking the frame | 22 |
| The sync's thread | 13 | The table | 17 |
| Frames to relays | 9 | The rest of applying, and waking a listener | 23 |
| The table, the collector and the compilers | 15 | The scrub and chores | 4 |

**Code that is not yet optimised costs twice as much.** Side by side, a host's thread took 8.4% of a core once optimised, and 16.7 with the first compiler alone. Our flags put that moment off fourfold, to spare a load.

## Each step

| Step | By itself | How it was measured |
|---|---|---|
| A host optimises the code for frames five times as soon | 20 s at 1 ms took 2.7 s of processor against 4.0. The load before them took 0.3 s more of the compiler | Side by side on four cores, at a scale of 0.25. The default thresholds for all code took 2.3 s, and 1.0 more in the load |
| Huge pages for origins and relays | A follower took 30.7% against 33.4 | Side by side. Not measured on a relay |
| A leader that is said to be dead is asked, and has 8 ms to answer. An election starts when patience ends, and not at the next tick | The heir stands 17 to 22 ms after the last entry came. A killed leader costs 45 to 49 ms against 58 to 75 | Two traces on four cores; the large machine |
| Small batches are compressed together in the stored log | With two changes in each, 54 bytes a change against 100. With one, 60 against 124. Paced batches take 50 | The rig's workload, in blocks of 1,000 changes |
| A second copy of a batch is dropped unchecked | Checking was about a quarter of a standby relay's samples, and two copies in three are second | By the profile, and not timed alone |
| A node's tables do their chores on one beat | A host of ten tables woke 620 times a second against 760, and took 6 to 9% less | Side by side |
| Their frames are flushed once every table has had its turn | That host gets 115 packets a second against 150 | Counted. The largest table's frame came in more parts, so it had always missed the others' packet |
| The scrub leaves a host's other chores a turn of their own | Together they held a change for 1.0 ms, four times a second | Not timed alone |
| At 1 ms a host asks its standbys after 3 ms, and not 5 | | Not timed alone |
| The Kafka connector polls again before a save (`FreshPolls`) | It should take one of three rounds off. **No gain is shown** | Timed only on a starved machine, below |

| Tried or weighed | Result |
|---|---|
| No uncommon traps in compiled code, so that a fault deoptimises nothing | No change in a host's time: 12.0 against 12.5. Not tried in an election |
| ZGC for relays, after one paused for 7.9 ms | No cheaper: 17% of a core, as with G1 in another run. Its pauses were not measured |
| Reading past Netty's buffers | Not built. The profile promises 5 to 8% of a frame |
| Fewer hand-offs | Not built. Six of them take 0.6 ms of 4.4, and each keeps a disk, a parser or a host's own code off a thread that must not stall |
| One proof for a run of batches, so that slices pay nothing for small ones | Not built. Each group would need a running chain, and a node could no longer rest at every batch |
| Less patience with a frozen leader | Not built. [Replayed stalls](notice-of-death.md#a-frozen-leader) say that it buys needless elections |

## Why sending at once is still not the one rule

The stored log no longer argues against it. Two things do. The floor alone takes 25% of the leader's core at 1,000 entries a second, which is the whole target for a leader, and we take 78 to 81 against 37 to 45 when paced.
And every batch costs a host of a slice [13 to 30 bytes](log-by-group.md#what-small-batches-cost), which for three busy tables is about half as much again as its target.

## Results

The releases and Valkey ran in turn, with 16 hosts on 24 cores of the large machine, and other fleets on the rest. Times are ms.

| What | Target | 0.4.1 | 0.5.0 | With `--frame-interval 1ms` | Valkey 9.1, two runs | |
|---|---|---|---|---|---|---|
| Healthy | 1.5 x Valkey at 1 ms | 42, 46, 42 | 46, 43, 36 | 13.4, 14.3, 12.8 | 8.1, 8.5 | **Missed:** 1.5 to 1.7 x |
| Its median change | | 21, 19, 19 | 24, 23, 19 | 3.2, 3.2, 3.0 | 1.2, 1.3 | |
| A subscriber, % of a core without its compilers | Valkey's at 1 ms | 8.9, 9.0, 9.1 | 8.5, 7.9, 8.9 | 19, 18, 19 | 8.7, 9.7 | **Missed** |
| The leader; a follower, the same | | 40 to 42; 28 to 29 | 37 to 45; 25 to 30 | 78 to 81; 50 to 58 | | |
| A quiet table | 5 | 18, 12, 15 | 15, 14, 15 | 10.5, 8.7, 10.9 | | **Missed** |
| A refresh with a relay killed and another frozen | A quarter of Valkey's at 1 ms; half by default | 54, 59, 47 | 55, 63, 70 | 66, 48, 43 | 90, 102 | **Missed, and worse** by default |
| The leader killed | 60 | 75, 58, 72 | 45, 46, 49 | **62**, 53, 39 | | Met by default |
| The leader frozen | 100 | 155, 131, 130 | 147, 121, 128 | 139, 127, 125 | | **Missed** |

## Runs on a starved machine

Three benchmarks ran side by side on the large machine, whose own host was busy: its cores waited 2,285 s in a run of 372. **They settle no target, and should be repeated.** A cell has each run that ended in time, in order.

| What | This release | 0.4.1 |
|---|---|---|
| 200,000 changes/s for 12 s to four hosts, on 14 cores in turn: the worst second, ms | 13,235; 2,283 | 14,246; 2,461; 1,067 |
| The rig's verdict. Which check failed was not kept, though both were far past its 5 s | Fail; pass | Fail; pass; pass |
| The harder target's host, under a minute old, KB/s. The first was catching up | 310; 208; 206 | 883; 877 |
| The same with `caps` sliced | 168; 115; 115 | Spoilt by a lost link; 869 |
| That host, % of a core. Its fleet had 11 cores, and 0.4.1's 7 | 21; 14; 14 | 23; 21 |
| 400 such hosts on a relay: ms to 99%, at worst; Mbit/s | 1,467 and 118; 528 and 188 | Not run |
| Kafka at 1,000 a second to an embedded host: the median and 99%, ms | 110; 293 | 108; 320 |
| The same to an attached reader | 108; 278 | 108; 316 |

Repeated on an idle machine at 73d3ce72, 200,000 changes/s for 20 s took 123, 169 and 116 ms, against 124, 98 and 105 for 0.4.1 in turn. All six runs passed every check.

**In both runs the crowd lost a link or left the relay,** as it had in one of three before these changes. The cause is not traced, so a fault of this release is not ruled out.
An attached reader was level with an embedded host here, and on four cores: 8.0 ms against 7.9 for a quiet table.

## What stands in the way

| Miss | Cause |
|---|---|
| A quiet table in 5 ms | The median change takes 4.0 to 4.5 ms with optimised code, against the floor's 1.3. The slowest each lost 1.5 to 4 ms more at one hop, a different one each time, with no collection under way. We take those for deoptimisations and other threads' turns, and did not prove it |
| A busy table at Valkey's processor time | A frame costs a young host 200 µs, against the floor's 21 and Valkey's 90. That includes waking the rig's listener, and its reads |
| A refresh with relay faults | The slowest changes waited 11 to 21 ms between the relay and a host, which is the wait to ask a standby and cold code, and up to 12 in hosts that were staging |
| A frozen leader in 100 ms | On four cores the heir stood at 87 ms, led at 93 and had saved at 101, and the host showed it at 116. The 80 ms of patience grow by any stall of the last 20 s, and the benchmark's freeze follows a refresh |
| An old host at 3% | It is as before: 3.4 against 3.3 on four cores, with the rig's listener and reads |
| A host of slices at 100 KB/s | Of 105: 61 for `users`, 15 for `caps`, 9 for `ids`, 14 for ticks and the quiet tables, and 5 for packets. An idle table's tick takes 72 bytes where about 30 would do, which would save 4 |
| That host at 5% | Of 5.9 on four cores: 1.3 to apply, 1.0 to decode and take frames, 1.5 on the sockets' thread, 0.4 for the scrub, and the rest in chores and waking |
