# Frames: a fixed beat, or at once when idle

At 2,000 changes/s the origins save hundreds of batches a second. A frame costs a relay about 20 µs for
each child whatever it holds, so a frame for every batch would allow about 100 children a core. The rate
of frames must be bounded.

- **Fixed.** Whatever is new goes out every 20 ms.
- **Adaptive.** News goes out at once if the last frame is an interval old. The interval is 20 ms, or
  50 µs for each child if that is more, up to 50 ms.

## Measured

`experiments/stream/run`, with `--framing fixed` and `--framing adaptive`: two relays on loopback, no
Raft and no tables. The machine (32 cores) was shared, with a load average of 35 to 280. Each run is
listed, in rising order of load. Times are to 99% of the children, and costs are those of one relay, which
is also the standby of the other's children.

| | Adaptive | Fixed |
|---|---|---|
| 20 changes/s, 100 children a relay: median, ms | 7, 5, 24 | 16, 22, 28 |
| Cores | 0.10, 0.10, 0.21 | 0.11, 0.11, 0.14 |
| 2,000 changes/s, 100 children a relay: median, ms | 20, 21, 24 | 22, 28, 25 |
| Worst, ms | 33, 42, 58 | 93, 133, 73 |
| Cores | 0.18, 0.21, 0.29 | 0.20, 0.18, 0.31 |
| Mbit/s | 139, 137, 128 | 133, 118, 99 |
| 2,000 changes/s, 1,000 children a relay: median, ms | 56, 62 | 78 |
| Worst, ms | 99, 257 | 2,820 |
| Cores | 0.52, 0.60 | 0.92 |
| Frames/s | 30,501, 31,166 | 43,764 |

The first adaptive run with 1,000 children was at a load of 18, on an earlier commit; the other two runs
of that size were at over 80.

## Choice

Adaptive. At the usual rate and 100 children the two are the same thing, as a lane is never idle; the
gap in worst times there is within the machine's noise. They differ at the ends. On a quiet log a change
does not wait for the beat, which saves 10 to 15 ms. At 1,000 children the fixed beat asks for 50,000
frames a second and fills the relay's thread, so it falls behind; the longer interval holds that to 20,000
and leaves room for a dead neighbour's children. A fixed 50 ms would do as well there, but would cost
every small fleet 30 ms.

The interval stops at 50 ms because a child leaves a primary that is 80 ms behind its standby. So past
1,000 children a relay's cost grows with their number again.

## What a subscriber pays

A subscriber gets 50 frames a second from its primary and 20 from its standby. In a profile of one under
`bin/rig fleet` (2,000 changes/s, shared machine), the stream's thread took 4.2% of a core with the
optimising compiler and 6.6% without, against a target of 3% for the whole process. Frames were 13 to 14%
of the samples, sockets 9 to 14%, and applying and scrubbing most of the rest. So fewer frames could not
meet the target, and the interval was left where healthy freshness needs it.

Standbys have since [fallen silent](standbys.md), which leaves 52 of those 70 frames.

## Late commits and the interval

A change that was slow to commit then waited for a frame like any other, so the two added up. A relay can see that changes are being
held up: the newest batch in the frame that it sends is older than usual. `Cadence` brings the next frame forward by that much, and
later frames pay the time back. It uses only differences of the leader's clock, and the debt is bounded, so a wrong clock cannot raise the rate.

We replayed 28 s of a relay's real arrivals, from three origins with no delay between them, under each rule. Times run from the call to
the `Writer` until the frame leaves, for each second's slowest change.

| | Frames/s | Median second, ms | Worst |
|---|---|---|---|
| Every 20 ms | 50.0 | 39.7 | 49.2 |
| **Sooner after a stale frame** | 49.8 | 31.3 | 41.2 |
| A frame for every batch | About 165 | 25.4 | 41.2 |

So the interval no longer shows in the worst second. We first thought of timing the interval from the arrival of the last batch sent,
which needs no clock. But held-up batches arrive in a burst, the first would set off a frame, and the rest would wait the whole interval.
