# Who chooses where a chunk goes

**Peers pull, rarest first.** With healthy nodes the other way is as fast and cheaper. With a few slow
and dying ones it takes a third to a half longer, and its result swings with its settings.

## The problem

A subscriber's link is the same size each way, so a fleet reaches the wire bound only if nearly every
uplink is busy nearly all the time. Somebody has to decide who sends which chunk to whom.

- **Pull** (`bulk/`). Peers announce what they have, and each requests the rarest chunk from the
  neighbour that should deliver soonest. The parent only sees that each chunk enters the swarm once.
- **Assigned paths** (`experiments/assigned-paths`). The parent gives each chunk a tree through its
  children, which travels with the chunk. The least loaded children are inside the tree and the rest are
  leaves. Children report what they got and how much they have yet to pass on. One that is too far
  behind is left out and served by later trees, a dead one is passed over, and a chunk that does not
  arrive is planned again after 2 s. Nobody announces or requests anything.

The experiment has only what the comparison needs, which flatters its processor time: it forwards from
memory, never reads its disk, and cannot resume or survive its parent.

## Figures

50 subscribers at 200 Mbit/s, 3 relays and 3 origins at 1 Gbit/s, 4,096 chunks of 100 KB: a wire bound of
16.38 s. Packet headers alone make that 1.046. "Faults" means 3 subscribers at a tenth of the speed and 5
killed on the way. The time is that of the last healthy subscriber, over the bound.

```sh
bin/rig swarm-sim --seed 1 [--slow 0.05 --dying 0.1]
experiments/assigned-paths/run swarm-sim --seed 1 [--slow 0.05 --dying 0.1]
```

| Simulated, seeds 1 to 3 | Pull | Assigned paths |
|---|---|---|
| Healthy | 1.08, 1.08, 1.08 | 1.09, 1.09, 1.09 |
| Faults | 1.08, 1.09, 1.09 | 1.43, 1.62, 1.45 |
| Copies from each relay, healthy | 1.44 to 1.48 | 2.40 to 2.41 |
| Received beside the table, healthy | 1.2 to 1.3 MB | 0.65 MB |
| The same with faults | 1.3 MB | 1.9 to 2.6 MB |

Assigned paths was tuned on seed 1, and the table uses the setting that did best with faults:

| Chunks ahead of a child | Fan-out | Sends under way | Healthy | Faults |
|---|---|---|---|---|
| 128 | 1, a chain | 12 | 1.56 | 4.49 |
| 256 | 2 | 12 | 1.28 | 3.69 |
| 128 | 2 | 12 | 1.20 | 2.32 |
| 64 | 2 | 12 | 1.13 | 1.48 |
| 48 | 2 | 12 | 1.11 | 1.76 |
| 32 | 2 | 12 | 1.10 | 3.03 |
| 48 | 2 | 24 | 1.06 | 2.84 |
| 64 | 2 | 24 | 1.06 | 3.27 |
| 32 | 4 | 20 | 1.06 | 2.86 |
| **48** | **3** | **12** | **1.09** | **1.43** |

Real processes (`swarm` in place of `swarm-sim`) ran on one 32-core machine that other work held at a
load of 80 to 120, so they mostly measure who needs less processor:

| Real, one run each | Pull | Assigned paths |
|---|---|---|
| Healthy | 1.66 | 1.32 |
| Faults | 1.38 | not run |
| Processor time for a subscriber | 8.6 s | 5.6 s |
| Copies from the origins | 1.001 | 1.352 |
| The stream's round trip, 99% | 42 ms | 103 ms |

So on starved cores the experiment was faster. The choice rests on the simulated faults.

## Why pull

- A pull is a decision made late, by the node that suffers from a bad one. A slow peer holds one block,
  which is then requested elsewhere. In a tree, a slow or dead inner node holds up everyone below it,
  and the parent learns of it only from reports.
- The settings that make paths fastest when all is well (1.06) are among the worst with faults (2.8 and
  more). Pull gave 1.08 to 1.13 with every window that was tried once its shares were evened out.
- The parent of a pull swarm can restart at any moment. A planner's state is the transfer.
- A planner's child may send to any sibling, so it ends with a connection to each: 100 to 1,000 rather
  than 16.

What pull costs: an announcement to each neighbour every 40 ms, a disk read for each block sent, and
about half as much processor time again.
