# Failover: how a child gets the changes that one parent fails to send

A killed relay closes its sockets, though a large JVM takes up to 400 ms to do it. A frozen one just goes quiet, and from one
connection that looks like an idle log or an election. A timeout short enough for 60 ms would move the whole fleet at every election.
So a child has other parents. The questions are what they send, and how the child chooses them.

Release 0.1 took 128 to 169 ms through a refresh and two relay faults, against 96 to 111 for a Valkey tree. A change waited up to 20 ms at the
relay, a standby was asked after 38 ms and the second after 76, and twelve classes with 35 constants chose the parents.

## What the other parents send

Four ways were built. [experiments/stream](../experiments/stream/README.md) runs them all.

- **Full feeds.** All three parents send everything.
- **Turns.** Three parents take turns by the log's own clock. If a frame starts past the child's head, it asks that sender for everything since. No timer.
- **Heads.** One parent sends. The others send a slightly old head every 24 ms, and the child applies the same rule. No timer.
- **Asks.** One parent sends, and the others nothing. If a frame is late, the child asks them for whatever is next. One timer.

`experiments/stream/run simulate --relays 3 --children 300 --failover WAY`: three zones 2 ms apart, 2,000 changes/s, a batch every 4 ms and a frame every 20.
Counts are one child's. Times are the worst from saved to received, over eight pauses of 70 ms. The first four rows are on one small prototype with no dictionary.

| | Frames/s | KB/s | Between zones | Healthy, ms | One relay frozen | Two |
|---|---|---|---|---|---|---|
| Turns | 50 | 147 | **98** | 17 | 40 | **60** |
| Heads every 24 ms | **133** | 150 | 2.4 | 17 | 50 | 53 |
| Heads every 12 ms | **216** | 152 | 4.8 | 17 | 39 | 40 |
| Asks | 50 | 147 | 0 | 17 | 41 | 45 |
| The product, which asks | 55 | 127 | 0.2 | 17 | 35 | 38 |
| The product with full feeds | 154 | **399** | **272** | 17 | 17 | 17 |

With a frame every 12 ms, turns took 24 and 36 ms and the prototype's asks 29 and 37. So turns gain as frames get shorter.

The same trial on sockets, without `simulate`: TLS, loopback, a core for each relay, a frame every 6 ms and a batch every 3, on a 32-core virtual machine
that ran the four ways at once. The product then asked its standbys one after the other. Each of three runs is listed, and lasted 6 s after 10 s of warm-up. In the second, the machine's processors waited 239 s in all for their host, against 5 s and none.

| | A relay's cores, healthy | 300 children's cores | Worst to 99%, healthy, ms | One killed and one frozen |
|---|---|---|---|---|
| Turns | 0.34, 0.88, 0.34 | 0.9, 0.9, 0.7 | 17, 2,230, 23 | 64, 122, 68 |
| Heads | 0.60, 0.81, 0.45 | 1.3, 0.9, 1.1 | 32, 369, 18 | 71, 106, 76 |
| Asks, prototype | 0.44, collapsed, 0.30 | 0.9, collapsed, 0.8 | 20, collapsed, 22 | collapsed twice, 81 |
| The product | 0.40, 0.79, 0.39 | 1.5, 1.9, 1.3 | 29, 220, 37 | 66, 75, 57 |
| The product before, a frame every 20 ms | 0.38, 0.39, 0.22 | 0.9, 1.1, 0.8 | 50, 54, 60 | 146, 121, 89 |

Those faults leave one core with all 300 children, and the children share three threads, so every way is slower than in the simulator.
The prototypes have no budget for answers. Without one, asking fills the relay's core with copies and never recovers, and turns came close to that in the second run.

### Choice

**Asks, for subscribers.** We set out to delete the timer, and expected heads to win. They lost: a subscriber pays by the wake-up, and heads
need four times the frames to be as quick as one timer. A relay with 2,000 children stands by for 4,000, whose heads every 24 ms
would be 167,000 frames a second. It can afford about 20,000 in all.

Turns cost no more processor than asks, and need no timer. But two thirds of the stream crosses zones, unless each zone has three relays:
for 5,000 subscribers that is over 400 MB/s, day and night, and at this frame rate it buys no time. A subscriber would also be as late as the slowest of three parents.
With three relays or more in every zone the first objection falls. We did not measure that case.

**Full feeds, for relays.** They are the quickest and need no timer. Their price is by the child, and relays are few.

## What each change gave alone

The same simulation, worst ms.

| | Healthy | A relay frozen | Two | An origin frozen |
|---|---|---|---|---|
| Before, a frame every 20 ms | 19.7 | 39 | 81 | 23 |
| Before, with only the interval cut to 12 ms | 11.2 | 29 | 56 | 17 |
| The new code, asking one standby and then the other | 16.5 | 35 | 45 | 17 |
| **The new code, asking both at once** | 16.5 | 35 | 38 | 17 |
| That, with the interval cut to 12 ms | 8.5 | 24 | 27 | 9 |

The first copy from any origin leaves a frozen origin costing under 1 ms, the hop between zones, where it cost 4 to 6. Sending on the origins' beat,
and not on a timer, gives the 3 ms in the first column. The wait before an ask went from 38 ms to 33, and that before the second ask from 38 to 10 and then to none.
Those changes were made together, and we tell them apart by the column that each can affect.
Leaving ticks, digests and heads out of frames that do not need them saved 5 KB/s at 171 frames a second. [batching.md](batching.md) has the curve of the interval.

`bin/rig sim-tree`, seed 1, worst ms to 99%, with the two busiest relays killed and frozen:

| Subscribers | Healthy, before | After | Faults, before | After |
|---|---|---|---|---|
| 1,000 | 24 | 20 | 48 | 37 |
| 5,000 | 25 | 21 | 44 | 37 |
| 5,000, and then two feeders | | | 42 | 22 |
| 3,000, `--per-relay 300 --hop-jitter 15ms` | | 57 | 91 | 77 |

Only the first row's figures before were measured again. The others are from release 0.1's development.

## How asking came about

| Step | A relay killed and another frozen, simulated, ms | What went wrong next |
|---|---|---|
| One standby sends its head every 50 ms, and the child moves when it has been ahead for 80 | 133 to 149; 180 to 210 on real processes | The time went on making sure. A child that lost both parents had to connect first |
| Two standbys, asked for late batches | 46 | With 1,000 children a relay, heads and answers filled its thread: 4 to 7 s |
| Standbys wait to be polled, and answer from a budget | 47 | |

The first mistake was to treat getting the data and choosing a parent as one decision. Less patience was no cure: a collection in a
relay would move all its children to another zone. Two full feeds were measured then too, at a quarter to a third more processor and twice the bandwidth.

Against the overload we first refused all answers above 500 children. That took the cover from the relays whose loss hurts most. A budget at the child would be spent
on stalls of the origins, and one by the thread's load is blind to a full link. A failure and an overload differ in how long they last:
500 orphans need about 16 MB, once. So a standby earns 16 MiB/s and may save 32.

With that, three relays of one core each carried 3,000 children without TLS at 0.7 of a core, and a worst change of 337 to 600 ms. One relay that was nobody's standby
carried 2,000 at 0.75 and 123 ms, and 1,000 with TLS at 0.55 and 130 ms. Of its time 47% was the kernel's. Part of the earlier collapse was the trial's own:
its children share a JVM, whose heap had filled.

A child also asked because of its own sleep. Netty runs due timers before it polls again, so a thread that lost its core met the timer before the frame.
`Loop.afterInput` took such asks from 12,500 in 20 s to none in the simulator, and from 23 and 33 to one on real processes.

## Choosing parents

What troubles one child troubles all, and a handshake costs a parent far more than a poll. A run with a thousand subscribers showed three loops of dialling.
Dials by 50 simulated subscribers in a minute, before and after the mends of release 0.1:

| Loop | Mend | Before | After |
|---|---|---|---|
| In an election, subscribers tried one relay after another | A relay says whether it is *rooted* | 1,522 to 1,532 | 0 |
| Relays that stalled for up to 1.5 s were replaced, and spares closed at once | Six connections at most, and spares stay for 30 s | 6,207 to 6,353 | 368 to 442 |
| With nine relays of ten cut off, one laggard was evicted to dial another (20 s) | A wait before it is dialled again | 2,552 to 2,561 | 447 to 451 |

Counting only the origins that had just answered made `rooted` flap, and letting a level spare make way for a better one left 2,300 of the dials. Both were built and dropped.

Each mend had added a rule, and five of ten rules could be removed with no test failing. One pure function with one penalty replaced them, and kept the three mends.

| Rule | Fate |
|---|---|
| Four back-offs: for failures, laggards, returns and patience | One `Penalty` |
| The order of scouting, and taking turns when dials go unanswered | One rule: tiers take turns, and within one, whoever failed longest ago |
| Excusing parents after the child's own stall; a poll after the third wait; reviews in a frame's wake-up; polling the first choice faster; `Cadence`; heads for older children | Deleted. No test missed them, but those written for the last two |
| Patience that grows fourfold | Deleted, and missed: a burst past the relays' links wasted 58% of its bytes, against 36%. A bar of 2 s on an overtaken parent gave 61%, and one of 5 s gives 41 to 44% |
| Dropping a primary that is left in the middle of a large frame | Deleted, missed by `FailoverTest`, and restored. Leaving it after 2 s then proved to be the real fault: it threw away most of a 4 MB batch and set off more moves. It now has 10 s |

With 27 relays all frozen, subscribers had not reached the origins. The last resorts were one list, six feeders first, and each took a round of
tries twice as long as the last. With tiers that take turns, twelve simulated subscribers are never 5 s behind.
The first version then let trials evict dials that were merely queued, nine dials in 3 s where six would do. A dial now has 3 s.

Two mistakes in the lane cost a beat each, and showed only as 6.5 ms where arithmetic said 3.5. Its due time sat at the edge of the window in which a batch may leave, and a tick could
send a held batch just before the next one came.

## Not measured

- A failover at 2,000 children a relay core. [The healthy figure](relay-cost.md#2000-children-a-core-missed) is a miss.
- A far region on real links. `FarRegionTest` holds it to 50 ms over the one-way delay with two of its three carriers frozen, without loss.

## A quiet table

We had believed that a quiet table behind a frozen relay waited for old ticks. Its changes did not: an ask stands until the standby has something.
There were two other gaps.

| Gap | Before | Change | After, simulated |
|---|---|---|---|
| A change soon after another, before the next ask | Up to 108 ms, as the child waited out the usual gap between batches | After a frame of few changes, one standby is asked as soon as on a busy table | Under 35 ms |
| Ticks come from the primary alone, so staleness grew until the child moved | 450 to 650 ms, by the rules | A primary that has sent nothing for 200 ms is left, if a standby has a newer tick | Stated staleness peaks at 199 to 210 ms, in 25 seeds |

A relay that is cut off but still talks is found by old ticks as before, at 455 to 559 ms.

Asking at once after every change would make a frozen relay cost nothing, but every change would then take two asks and three frames. Asking one standby after 33 ms adds at most 11 asks and answers
a second at random times. That spends a standby's budget at about 370 children to a relay. Past it, a child falls back on the 200 ms.

We weighed one timer for the silence of a shared connection. A timer for each table also covers the default table, and a relay at which only one table's loop is stuck. It costs about 0.25% of a core for a hundred tables.
