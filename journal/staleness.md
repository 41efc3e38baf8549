# Carrying a tick across clocks

A tick says "at this time, nothing past this position had been saved". It is stamped on an origin's
monotonic clock and used on a subscriber's, two or three hops away. Staleness must never be below the
truth, so every conversion may err only towards earlier.

## Options

| Way | Outcome |
|---|---|
| Wall clocks | Not built. Clocks an hour apart give an hour's error, in either direction |
| Send the tick's age, and add it to the time of arrival | Tried, as a one-line change. After a pause of 1.5 s a subscriber claimed 80 ms while 1,511 ms stale: time in a socket is invisible |
| Estimate the offset from half the round trip, as NTP does | Not built. The error has two sides, and a path that is slow one way makes it large |
| Bound the offset on one side | Chosen |

The parent stamps a pong after the child stamped the ping. That needs no assumption about delays: a slow
ping only loosens the bound. The child keeps the tightest pair, and gives up 0.1% of the time since it
for drift, so at most 4 ms a hop between pings. The first ping waits for the TCP and TLS handshakes and
gives a loose bound, so a second follows the first pong.

Every origin commits its own ticks. That spares a conversion between origins, and a deposed leader
cannot commit one.

## What it costs

In the simulator (3 relays, 9 subscribers, 2,000 changes/s, commits of 5 ms, 18,000 samples) reported
staleness was 6 to 122 ms, with a median of 66 ms, while every batch arrived within 30 ms. Nearly all of
the excess is the 100 ms between ticks.

A node takes ticks only from its primary. Those of the standby are as true, but each new tick costs a
relay a frame to every child, so an idle fleet would get twice the frames.

## How it is checked

`StalenessTest` compares every subscriber's claim with the truth after every simulated event, under
pauses, partitions, one-way loss, power loss and clocks 1,000 ppm apart. It catches the second way above
within seconds. It did **not** catch the removal of the drift allowance: a tick is 5 ms old when it is
committed, which hides the drift of a short run. `PeerClockTest` was added for that.

## Ticks also settle which history is alive

The first plan was to let the origins' HTTP addresses decide when a parent's chain differs from the
node's. That cannot tell a restored cluster from the old one, as the log id is the same and the catalog's
revision may be lower or higher. A fresh tick can: only a working majority makes one, so a relay left on
the dead history has none. A tick also proves that a log went back, when it names a position below one
that the node held before the tick was stamped.

## The fleet's figure missed a feed's brief lag

One audit in a calm run found a host's `staleness_ms` in `/v1/fleet` 8 ms below the truth. The origin added the larger of two feed lags to the log's part: the one in the report, and the present one.
Between those the feed had lagged more, at just the host's position. `HeadTimes` now keeps each tick's feed lag beside its time, so the bound follows from the position alone. Reads' own staleness was right.
