# What a relay costs, and what a failover is made of

The rebuilt tree took 317 to 584 ms through a refresh and two relay faults on separate machines, where release 0.1 took 170 to 217. A relay with five children
used 14% of a core against 7. Unless a figure says *idle*, it is from seven cores of a busy virtual machine, where the same run varied by a third.

## What the worst seconds were

The report gives one number a second. We laid out the same traces in steps of 150 ms, by quantile of the subscribers, and one figure became three.

| When | Who was late | Cause |
|---|---|---|
| 0.3 to 2.5 s after the fault: 307 and 583 ms | A few subscribers, or one machine of them. The median was under 90 ms | Their own machines, as staging began. Not the relay |
| The failover: 180 to 245 ms, and then 60 to 90 for 1.5 s | All of them | The last relay's stream thread waited 350 to 570 ms a second for a core. Its process went from 20% to 75% when the refresh began, before any fault |
| 1 s after the fault: 190 to 220 ms | All of them | A commit took 61 to 164 ms |

So the relay had little to do with the largest figures. We had suspected the asks and bulk serving. The relay sent at most 3 MB a second of chunks.

## The fixed cost

A profile of a warm relay with one child: 28% zstd, and most of the rest in waking, reading and decrypting 750 frames a second from three origins. It passed on 50.

| Change | The stream's thread, % of a core |
|---|---|
| Before | 18 |
| [Origins and relays cut frames at the same slots](batching.md#slots-of-the-logs-clock): 150 frames a second come in | 10 |
| [zstd at level 1](stream-bytes.md#the-level) | Not measured alone. Packing was up to a third of the 10, and takes 40% as long |

Idle, the whole process now takes 10.3% with five children, in one run. **That is still above the 6 to 8% of release 0.1**, which took one copy and coded nothing.
What is left to try: skipping the unpacking of second and third copies, and passing an origin's coded frame on as it is.

## The compiler

The optimising compiler took 10 to 40% of a relay's core for its first 40 s under load, and starts again when a refresh runs new code. Release 0.1 ran it at nice 10.
That was [deleted](scheduling.md) on a subscriber's evidence, and relays lost it too.

Idle, six runs each of `experiments/stream/run --relays 3 --children 300 --tls --fault both --relay-cpus 0,1,2 --warm-up 12 --seconds 6`, four side by side. There is no refresh in it.

| | Median, ms | Worst to 99%, ms | The last relay's cores |
|---|---|---|---|
| Before slots (twelve runs) | 21 to 22 | 63 to 83 | 0.27 to 0.55 |
| With slots and level 1 | 17 to 20 | 52 to 85 | 0.22 to 0.31 |
| And compilers at nice 10 | 18 to 20 | 55 to 99 | 0.25 to 0.30 |
| And less inlining, in its place | 18 to 20 | 58 to 95 | 0.25 to 0.29 |
| That, and no speculation (`PerMethodTrapLimit=0`) | 18 to 20 | 67 to 88 | 0.24 to 0.28 |

No flag showed a gain there, where the core is a quarter full, and none was kept. We restored the nice compiler for relays all the same, for the full core of the
separate machines: with 2,000 children, the stream's threads took 77 to 81% of a core that the compiler also wanted, and it got 7 to 11%. **Its effect on a failover is not measured alone.**
The price is a slower warm-up on a full core. The JVM's own flag needs `ThreadPriorityPolicy=1`, which as root also raises the collector's threads.

## Results

Idle, one run each, with the origin's and subscribers' changes of the same day. The first row is the command in [the benchmarks of 0.2.0](benchmarks-0.2.md#freshness-and-cost).

| | Worst second, ms |
|---|---|
| 16 subscribers: healthy; a refresh with a relay killed and one frozen; the leader killed | 32; 52; 131 |
| 8 subscribers, 50,000 rows: `burst:20000:10s`; `burst:100000:10s` | 37; 73 |

`bin/rig fleet --subscribers 6 --rows 30000 --tls --zones 3 --network namespaces --scenario hard_day`, once, with all twelve processes on the seven cores: a deploy 73 ms, with empty disks 183,
relays restarted empty 128, a zone cut 183 and its return 44, 20,000 a second 87. Only the empty disks loaded snapshots. The burst of 100,000 a second filled the cores, and took 12.7 s.

## 2,000 children a core: missed

`experiments/stream/run --relays 3 --children 6000 --relay-cpus 0,1,2 --warm-up 35 --seconds 8 --tls` gives each relay 2,000 children and 4,000 to stand by for.
The children are now three processes. One could not hold their sockets, which is the likely reason that the trial itself used to fail.

| | To 99%: median, ms | Worst | A relay's cores |
|---|---|---|---|
| One relay, 2,000 children, no standby duty | 128 | 293 | 0.60 |
| Three, idle | 129 | 505 | 0.79 |
| Three, idle, the other two runs | Over 1% of the children got nothing | | 1.00, 0.97 |

A warm frame costs about 28 µs, over 40% of it in the kernel, so the steady load fits. **Getting there does not:** three cold relays that are each dialled 200 times a second
fill their cores, and in two runs had not recovered 45 s later. We did not find out why. Connections are accepted on the bulk loop, at nice 10, and a dial that is
unanswered for 10 s is thrown away and made again; look there first.

Three loops that would feed such an overload were found by reading, and mended together before those runs:

- A frame too long to code went as it is stored, so a relay that ran late sent 1.6 times the bytes. Frames are now cut short enough.
- Standbys were polled once a second whatever their load, and five times a second once ticks were late. Both now follow the primary's interval.
- A frame of 100 ms was already too long to code.

## Full relays that do not recover

The same trial, with a warm-up of 15 s, again ended with over 1% of the children unserved. The relay took its whole core to send 27,000 messages a second, but only 209 Mbit/s of the 1,440 that were due.
So it was busy with small messages. With all 6,000 arriving at once, 99% were within 250 ms only after 47 s.

Our guess was this. The interval assumed that a frame costs under 50 µs. In a cold JVM it costs more, and the optimising compiler, at nice 10, gets almost nothing of a full core.
Rounds then come later than the interval that they state. Children ask, poll and move, and each of those costs more than the frame that it replaces.

`SlowRelayTest` shows this in the simulator, by stopping a relay for each message that it sends. A round takes 108 ms there, against an interval of 100.

| Four seconds, 720 children | The relays' time in use | Moves | Worst, ms |
|---|---|---|---|
| The interval by the number of children | All | 4,156 | 2,931 |
| **At least one and a half times the measured round, up to 200 ms** | 65% | 0 | 206 |

An overload of 8% was enough for the collapse. We also restored the relay's lower limits on inlining, which halved a subscriber's compiling. Their effect here is not measured alone.

**On real sockets this did not help.** With both changes, the trial still left over 1% unserved, at 24,000 messages a second and 175 Mbit/s. With all arriving at once, it had not settled when it ended after 35 s.
So the simulator's collapse is not the only one, or a cold round needs more than the 200 ms allow. We have no profile of a relay in that state. Count its messages by kind first.

Writing to sockets past Netty's pipeline would save about a fifth of a cold write, by a profile, and [next to nothing of a warm one](transport.md). It is not built.

## Counting the messages

`--timeline` counts one relay's messages by kind. We had blamed the arrivals, but all 6,000 children got in, and the relay then took 0.66 of its core.
It collapsed when the changes began, and cold code made its rounds slow. Idle, one run each, in messages a second:

| | Moves to it | Asks | Polls and pings | Uncoded parts | Codebooks | Cores |
|---|---|---|---|---|---|---|
| Before: the first 5 s of changes | 2,660 | 3,050 | 5,010 | 9,840 | 0 | 0.97 |
| 20 s later | 530 | 2,130 | 2,170 | 20,240 | 60 | 0.99 |
| **After:** the first 5 s | 90 | 2,210, unanswered | 1,320 | 1,570 | 0 | 0.73 |
| 20 s later | 0 | 60 | 1,390 | 0 | All 2,000 had one | 0.72 |

A round takes up to 100 ms, so a standby is always ahead of a child that comes late in its primary's round. Four things fed the overload:

| Loop | Mend |
|---|---|
| Children moved to a standby that was just as full. Each move cost a frame of its own, a poll and a report | A standby states its interval. Nobody leaves a sound parent for one that states over 100 ms |
| A standby stated no interval, so a child gave its new primary only 80 ms, and moved again | The same. An overloaded parent may also be silent for longer, so its interval can grow to 400 ms |
| The budget for asks is in bytes, and its savings were half a second of a cold thread | From 100 ms a relay answers none, and serves a new child with the next round |
| Codebooks were handed out ten to a round, which was meant as 1,000 a second. At five to ten rounds a second most children had none, and took 1.6 times the bytes | The number follows the interval |

On sockets these were measured together. In the simulator, with rounds of 216 ms, they were added one by one. The first two left the children 3 to 6 s behind. Not polling under an overloaded
primary, and serving newcomers with the round, each changed nothing that we could see. **Answering no asks ended the collapse:** 0.3 to 0.5 s behind, with no moves.
With rounds of 324 ms or more the children still churn. Once the cost falls, they are within half a second after three more.

The trial now has 99% of the children within 157 ms at the median and 351 at the worst, so the target of 250 is still missed. The floor at this interval is 100 ms of waiting, 20 at the origin
and a round of about 65, so any round that is a third slower misses it. When all arrive at once, 99% are within 250 ms after 31 s, where they never were. The relay's core is
full until then, with 6,000 handshakes and with up to 2 MB of log for each of the early children.

We first tried to scale the trial down to four cores, with three relays on one. There the children's process was the first to fill, and fell silent, so it showed another collapse than the real one.

A run with a thousand hosts and ten tables showed the same storm on full links, where each busy table had a budget of its own for answers. Large answers now share one.
That has run only in the simulator. Barring moves to a relay whose link is delayed was not built: a refresh delays every link, and that is just when failover must work.
