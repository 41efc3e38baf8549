# Three loops that spent processor when there was none

[The run with a thousand subscribers](crowd.md#bottlenecks) and [the one with 3,000 children](standbys.md#measured) left three
suspects. Each was reproduced, in the simulator with `SimHost.starve` and on a few real processes with TLS. The large runs were not repeated.
The real ones had four cores of a machine whose speed varied twofold with other work, so trust their counts more than their times.

## Dialling while nobody has anything better

It was three loops, not one.

| Cause | Now |
|---|---|
| After 3 s without a tick, a subscriber tried other relays, and closed each as it tried the next | A relay that is connected to a majority of origins says that it is rooted, and its children stay put |
| A parent that was silent for 400 ms was replaced, a handshake was given up after 800 ms to make room for the next, and spares were closed the moment all was well | With six connections a child waits for their answers. Spares stay for 30 s, and a silent parent for 5 |
| With four or more relays behind, a child evicted one to dial another, for ever. We had not known of this one | An evicted laggard is left alone for 20 s |

`rooted` changed its meaning and not its encoding. It used to be true under one deposed origin, which is why children could not
trust it. Now that case is unrooted, so children of older releases gain from it too.

Simulated, with 10 relays, 50 subscribers and seeds 1 to 3. Dials are the subscribers', and the lag is the worst.

| | Dials before | After | Lag before, s | After |
|---|---|---|---|---|
| Six elections of 6 s in a minute | 1,522 to 1,532 | 0 | | |
| No leader for a minute | 845 to 848 | 60 to 69 | | |
| Origins stall for up to 2 s at a time, for a minute | 254 to 371 | 93 to 97 | 3.0 to 4.0 | 1.4 to 1.6 |
| Relays stall for up to 0.6 s | 1,562 to 1,635 | 100 to 104 | 0.6 | 0.6 |
| Up to 1.5 s | 6,207 to 6,353 | 368 to 442 | 1.8 to 2.1 | 1.3 to 1.6 |
| Up to 3 s | 4,951 to 5,100 | 1,424 to 1,517 | 3.8 to 5.2 | 2.5 to 3.5 |
| 5 relays cut off from the origins, for 20 s | 307 to 311 | 119 to 120 | 1.3 | **1.5** |
| 9 cut off | 2,552 to 2,561 | 447 to 451 | 2.1 | 2.1 |
| 8 cut off with one origin | 2,273 to 2,279 | 426 to 433 | 6.3 to 6.7 | 6.1 to 6.3 |
| 8 frozen | 1,777 to 1,796 | 491 to 492 | 1.7 | 1.6 to 1.7 |

On real processes, eight subscribers had eight relays that were each stopped for up to 1.5 s at a time, for about 25 s. Beyond their first 24 connections they dialled
456 and 361 times before, and 151 and 154 after. Starving the servers with busy loops instead gave 22 dials a second before and 11 after, in one run each of unequal length.
No real run had a long election.

Three subscribers and a relay of 3953f21 followed new relays and a new origin through a load, a refresh, a kill and a freeze, and ended level. The checker cannot read that release's traces,
so their reads went unchecked. A run with only the old relay passed every check.

| Option | Verdict |
|---|---|
| A budget of dials at each child | One every 4 s is still 15,000 a minute from a thousand, and a real failover could find it spent. Not built |
| A new flag for "the origins have paused" | Older children would close on it. Not built |
| Count only origins that answered in the last 400 ms | Built. With starved origins `rooted` flapped, and subscribers asked them for the catalog 480 to 980 times a minute, against 70 to 140. A silent origin now counts until it is dropped, which gives 170 to 200 |
| Let a level spare make way for a better-ranked candidate | Built. It left 2,300 of the 6,200 dials |
| Ask every connected parent for late batches | The spares that now stay raised asks by a third. Only the best two are asked |

The prices:

- A newcomer whose first six candidates all swallow its packets dials a seventh after 3 s, or 10 if they are frozen, where it took 1.6.
- Subscribers under a minority of origins now ask for the catalog, as they do when there is none.
- A subscriber that is cut off for 3 to 5 s may wait up to 2 s longer for TCP's next retransmission. That is from the timers, not measured.

One real failover took 618 ms where seven others, old and new, took 47 to 79. Its subscriber was still shunning the one relay that was left, which had been
killed twice just before. The old code does the same in the simulator, at 580 ms. A child with no standby now retries as soon as one with no primary.

### The first price hid a stall

A review took the newcomer's case further. A dial that gets no answer outlasts the wait that follows it, so a node with no primary went round its first
ten or so candidates for as long as they were frozen. The old code did too, less often. Now the candidate that failed longest ago goes next.
Seconds until ten simulated newcomers have a parent, one seed:

| Frozen relays | 870733f | With six dials at once | Taking turns |
|---|---|---|---|
| 6 of 6 | 2 | 10 | 10 |
| 8 of 8 | 8 to 51 | 42 to 93 | 11 |
| 10 of 10 | Nine had none after 120 | None had one | 12 |
| 18 of 20 | One had none | Three had none | Up to 22 |

A subscriber that has a primary when the fault strikes was never affected. This was not run on real processes.

## The swarm that never formed

The suspect was guilty. With 30 subscribers on one core, 2,177 dials to peers ended at the 2 s limit, and three in a finished exchange. It needed no
great crowd: 13 on a core were enough. Left to finish, joins were still open after 3 to 13 s, as a cold JVM at nice 10 does its handshakes.

A peer that is late now keeps its connection, and merely stops counting. Six joins are awaited at once, so answers pace the dials. All limits
are in time that the node was awake: a tick of the bulk loop counts for 100 ms at most. A healthy node sees no difference, and
`bin/rig swarm-sim` with 1,000 subscribers gives the same figures as before.

| First load, real processes | | Dials to peers given up | From relays, MB | From peers | All loaded, s |
|---|---|---|---|---|---|
| 13 on a core, 4.4 MB, 2,000 changes/s, two runs | Before | 771, 615 | 67, 66 | 0.1, 1.5 | 39, 26 |
| | After | 0, 0 | 42, 42 | 38, 39 | 34, **44** |
| 10 on a core with 14 busy loops, 9 MB, 200 changes/s, side by side | Before | 795 | 91 | 8 | 44 |
| | After | 0 | 32 | 73 | 32 |

The counts of dials include two later refreshes in the first pair. A starved subscriber does not load reliably sooner for trading, as its processor is the
limit either way, and it now spends some on uploads: in the last pair the median second of the load was 191 ms against 125. A first pair, at 16 on a core, took 48 s after and 26 before,
while the publish itself took three times as long on cores that the subscribers did not share. A delta of 0.7 MB still comes from the relays, as it is over before any peer has joined.

Two first attempts fell short. Without any early limit, six frozen peers blocked all dials, and a newcomer that was introduced to 18 frozen peers and two live ones took 20 s
instead of 2. And while a parent's 2 s to deliver were still by the wall clock, starved subscribers went on through the relays to the origins: 430 joins among 12 nodes
in the simulator, against 717 before and about 100 now.

## Asking because of one's own sleep

Netty polls its sockets, serves them, and then runs the timers that are due. A thread that loses its core while it applies a frame therefore meets the timer for the
next frame before the frame itself. The simulator had never shown it, as a paused process woke to its events in order. `Loop.afterInput` polls once more, and asks, moves and reviews wait for it.

An ask was counted as needless if the primary's next frame had been stamped over 2 ms before it.

| Healthy servers, starved subscribers | Before | After |
|---|---|---|
| Simulated: 50 that stall for up to 100 ms, asks in 20 s | 12,500 | 0 |
| Real: 13 on a core for two minutes, needless asks, two runs | 33, 23 | 1, 1 |
| Their other asks | 74, 46 | 55, 66 |
| Their moves to a standby that was ahead, those from a frozen relay included | 22, 22 | 8, 15 |

So the guess was right but small at this size: a third of the asks, nearly all while the JVMs were cold. The others follow a late commit or relay. Whether it explains the
extra bytes at 1,000 children a relay was not measured.

A relay killed and another frozen, 99% in ms:

| | Before | After |
|---|---|---|
| `bin/rig sim-tree` | 45 | 46 |
| With `--subscribers 3000 --per-relay 300 --hop-jitter 15ms` | 86 | 91 |
| Four real subscribers with cores to spare | 49, 65, 47 | 48, 50, and the 618 above |
| 13 on a core, during a refresh | 219, 316 | **313, 463** |

In the worst seconds of the last two runs the servers' cores were 82 to 100% busy, and in the two before them 34 to 52%. That may be the whole difference, but we did not show it.

## A relay when a download begins

We sampled the threads of three relays with 13 children, once a second, as a refresh began. The stream's loop did no more than in the seconds around it. Handshakes, manifests and
blocks were all at nice 10, as was the optimising compiler, the largest part. The only new work at normal priority was the quick compiler's, about 30 ms a relay in the busiest second.
Nothing was changed, and [the slow second on separate machines](separate-machines.md#what-to-try-next) is still unexplained.
