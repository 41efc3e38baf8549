# Standbys that cost nothing until they are needed

With three relays and 3,000 children, each relay feeds 1,000 and stands by for 2,000. That trial
[collapsed to 4 s](hedging.md#at-1000-children-a-relay-asking-fed-an-overload). A relay sent 20,000 frames a second to
its own children and 13,300 heads to the others. Whenever frames were late, those 2,000 also asked it for copies.

## Heads

| Option | Verdict |
|---|---|
| Only the second standby silent | Half the saving, and two kinds of standby. Not built |
| Heads every second, unasked | A child could not look sooner when it has a reason to. Not built |
| **The child polls** | Chosen |

A child can tell by itself when to look. A late frame already makes it ask. A primary that is slow but regular, or one
that freezes while the log is idle, shows as a tick over 250 ms old. Otherwise a poll a second only shows that the standby
lives. The poll is the ping that bounded the clocks anyway. A child has at most one open, so a slow standby gets fewer.

The price: a frozen standby is noticed within 1.4 s instead of 0.4, and a primary that freezes on an idle log is left
after 450 to 650 ms instead of 300 to 450. Both are from the timers, not measured.

An older parent closes on a message that it does not know. So a child announces that it polls with a `Standby` straight
after its greeting, which older parents ignore and older children never send.
The trial was run once each way, with 30 children, relays of both releases and one frozen: 56 ms with new children, and 81 with
those of 3953f21.

## Asks

| Option | Verdict |
|---|---|
| No answers above 500 children | Removed. It took the cover from just the relays whose loss hurts most |
| A budget at the child | Stalls of the origins would use it up before a real fault, even where relays are idle. Not built |
| No answers while the thread is busy | Blind to a full link. Not built |
| **A budget of bytes at the standby** | Chosen |

A failure and an overload differ in how long they last. 500 orphans need two answers of 16 KB each before they move, which
is 16 MB, once. So a standby earns 16 MiB/s and may save 32. Past that it does not reply at all, and the child does not ask
again until its next poll is met. At worst, then, asks add 4,096 frames and 16 MiB a second. `StandbyTest` holds it to the
budget, and shows that a frozen relay is still left when none remains.

## Measured

`experiments/stream/run --relay-cpus ... --warm-up 20 --seconds 10` (16 to 30 s of warm-up where there are fewer relays), at
2,000 changes/s. Each relay has one core, its compiler included. The 32-core machine had other work, and the trial had a
raised priority. Times are to 99% of the children, in ms; costs are one relay's.

| Relays, children | | Median | Worst | Cores | Mbit/s |
|---|---|---|---|---|---|
| 3, 3,000 | Before, one run | 140 | 371 | 0.93 | 1,316 |
| 3, 3,000 | Three runs | 86, 82, 235 | 337, 458, 600 | 0.70, 0.66, 0.71 | 1,631, 1,427, 1,752 |
| 3, 3,000 | One frozen, one run | 81 | 218 | 0.71 | 1,706 |
| 3, 3,000 | TLS, one run | The children's JVM died | | | |
| 2, 2,000 | TLS, one run, the children on six shared cores | 599 | 1,048 | 0.59 | 1,367 |
| 1, 1,000 | TLS, three runs | 54, 54, 54 | 129, 132, 129 | 0.55, 0.52, 0.58 | 1,334, 1,335, 1,330 |
| 1, 1,500 | One run | 52 | 104 | 0.57 | 2,002 |
| 1, 2,000 | One run | 63 | 123 | 0.75 | 2,685 |

**With two standbys the target of 250 ms is still missed** in the worst moment of each healthy run, although the relay now has
a third of its core to spare. Its own children need 1,330 Mbit/s and the budget is 134, so the rest of the bytes suggest that
children still change parents when their own JVM stalls. That was [traced later](feedback-loops.md#asking-because-of-ones-own-sleep), on a small fleet. Without standbys one core carries 2,000, the most
that was tried. Children on separate machines would settle it.

`bin/rig sim-tree`, seed 1, a relay killed and another frozen, 99% / 100% in ms:

| | Heads every 150 ms | Polled |
|---|---|---|
| 1,000 subscribers | 46 / 46 | 47 / 47 |
| 5,000, and then two zone relays | 45 / 46, 42 / 43 | 44 / 45, 42 / 43 |
| 3,000, `--per-relay 300 --hop-jitter 15ms` | 99 / 109 | 87 / 105 |

On real processes, `bin/rig fleet --subscribers 8 --rows 5000` with `kill-relay+freeze-relay` gave 76 ms, in one run on six cores.

## The trial was part of the collapse

For most of this work the new code collapsed too, with relays at 0.5 to 0.7 of a core. The children's JVM was in allocation
stalls of up to 1.9 s, with a full heap. The likely cause is that their log writers yield to the loops and never ran, so
unwritten batches piled up; we did not look for the stalls again after the fix. They now have no workers and a larger heap,
and the rate rises through the warm-up. With that alone, the old code went from seconds to 371 ms. We had first blamed cold starts and other load on the machine, which was also there.

## Where a relay's time goes

One relay with 1,000 children and TLS, by `perf`: 47% in the kernel, half of that the receiving side of loopback; 21% in
Java; 9% in BoringSSL; 20% in the JVM, as compiler and G1's card refinement. Frames of 100 ms instead of 50 took 0.49 of a
core instead of 0.58, so at this size most of the cost is by the byte, and we did not let the interval grow further.
Turning refinement off gave 0.50 against 0.58 with TLS and 0.45 against 0.33 without: noise. One run each.

## The child's side

A subscriber's standbys now wake it once or twice a second instead of 13 times. Its review of its parents, five a second,
runs in the wake-up for a frame. After the first change, under `conf/jvm/crowded` with TLS, the stream's thread took 4.6% of
a core: 1.4 for sockets, TLS and frames, in pieces of which none passes 0.3, and the review under 0.04. What is left is by the
frame, so `relay --frame-interval` lets an operator have fewer. It stops at 50 ms, as children leave a primary that is 80 ms late.
