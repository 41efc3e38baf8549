# Failover: a standby that sends its head, or two full feeds

A killed relay closes its sockets, but a frozen one just goes quiet, and from one connection that looks
like an idle log or an election at the origins. A timeout short enough for 250 ms would move the whole
fleet at every election. So a child has a second parent to compare with. What should that parent send?

- **Head only.** Its position and tick, every 50 ms. The child switches when something that the standby
  showed has not come 80 ms later. When the origins pause, nobody is ahead and nobody moves.
- **Two full feeds.** Both send everything, and the child takes each batch from whichever is first.

## Measured

`experiments/stream/run`, with `--standby head` and `--standby full`: 2,000 changes/s on loopback, no
Raft and no tables. The machine (32 cores) was shared, with a load average of 35 to 280, so worst times
are mostly its scheduler's. Each run is listed, in rising order of load. Costs are those of one relay.

| | Head only | Two full feeds |
|---|---|---|
| 100 children a relay: cores | 0.18, 0.21, 0.29 | 0.26, 0.23, 0.34 |
| Mbit/s | 139, 137, 128 | 261, 246, 259 |
| Median time to 99%, ms | 20, 21, 24 | 16, 38, 19 |
| 1,000 children a relay, one run: cores | 0.60 | 0.79 |
| Mbit/s | 1,385 | 2,623 |
| One of 3 relays frozen, 200 children: worst time to 99%, ms | 153, 165, 7,089 | 74, 408, 8,821 |
| One frozen and another killed, two runs | 290, 1,038 | 106, 355 |

The runs that took seconds were at a load over 250. Two earlier sets of runs were thrown out for the
same reason: at loads of 50 to 230, even runs with no fault took up to many seconds.

In the last row a third of the children lose both parents, and must connect to a new one. Head only then
missed 250 ms on this machine, although `FailoverTest` holds it to that in simulated time. With ten
relays about 2% would lose both.

## Choice

Head only. Two feeds do hide a freeze, and we had expected them to be nearly free, since a frame costs
the same whatever it holds. In processor time that is roughly so: a quarter to a third more. But they
double the bandwidth, which is what limits a relay: at 1 Gbit/s and 60% use, about 430 children against
230. With standbys in another zone, the second copy would also cross zones once for every subscriber.
That buys some 100 ms, in the one second of a freeze.

Children have since learnt to [ask a standby for late batches](hedging.md), which gains those 100 ms without
the second copy. The figures below are from before that, and from before standbys were [polled](standbys.md) for their heads.

## Simulated, at fleet size

`bin/rig sim-tree --subscribers N --seed S`: the production code on the reference network, in three zones
2 ms apart, with 100 subscribers a relay. Times are the worst from saved to received, to 99% / 100% of
subscribers, in ms. Commit, processor time and applying are not included.

| Subscribers | Seeds | Healthy | A leaf relay killed, another frozen | Then the same for two zone relays |
|---|---|---|---|---|
| 1,000 | 3 | 25 / 25 | 133 to 149 / 134 to 150 | one level only |
| 5,000 | 3 | 25 / 26 | 121 to 155 / 121 to 156 | 125 to 170 / 128 to 175 |
| 20,000 | 1 | 25 / 26 | 25 / 131 | 174 / 180 |

At 20,000 a relay's orphans are under 1%, so only the time to 100% shows them.

Reports are passed up whole, as the origins list every node. A subscriber sends about 120 bytes/s. The
busiest origin receives 37 KB/s at 1,000 subscribers, 192 KB/s at 5,000 and 785 KB/s at 20,000, when the
busiest zone relay receives 445 KB/s. That is too little to be worth summing.

What went wrong with switching under overload is in [catch-up.md](catch-up.md).
