# Runs on separate machines

## Faults

Three origins, a driver, and two machines with a relay and two subscribers each, all with TLS, at 1,000 changes/s
through three publishes. Wall clocks were set an hour ahead on one origin and one subscriber machine, and an hour
behind on another of each. In 150 s, with unsynced writes dropped: power was cut on each origin in turn, on all three
at once, and on each subscriber machine; each origin was cut off for 7 s, twice while it led.

197,617 changes, 31,952 reads and 74 whole tables were checked. Nothing was lost or doubled, no read was wrong, and no
lag was under-reported. The report says `fail` all the same, on `fresh`: the rig is not told of faults injected from
outside, so it counted the 9.5 s with every origin down, and the 7.2 s in which two subscribers were cut off.

## What the fleet runs showed

These runs were of 0.1.0. 1,000 subscribers were planned, and machines for 306 could be had.

| Run | Healthy | Relay killed and another frozen | Leader killed | First load |
|---|---|---|---|---|
| 50 subscribers, 8 relays | 57 ms | 326 ms, during an upload | 778 ms | 47.7 s |
| 306 subscribers, 4 relays | 115 ms | 1,026 ms, during the download | 1,195 ms | 47.2 s |

- **The swarm scales.** Six times the fleet took the same time, and the origins sent 1.09 and 1.14 copies a zone.
- **The wrong guess was that the wire would be the limit.** The simulator gave 1.08 times the bound and 150 ms
  through relay faults. Real subscribers were out of CPU: one used 40 s for its load, of which 13 s went to the
  compilers and 5.5 s to the stream thread in the kernel, probably first touches of memory. That thread is also the
  one that applies changes, so a refresh shows in freshness before any fault: 280 to 330 ms.
- **A delta is not faster than the origins.** 5.6 MB is a quarter of a second on the wire, but nobody may switch
  until two origins have loaded the new version from its snapshot: 6 s at 1 GB, and over 30 s at 10 GB.

## What came of it

| Guess | Outcome |
|---|---|
| First touches on the stream thread delay changes | True, and [moved to workers](loading.md). But most of the delay was [before the change was saved](scheduling.md) |
| Origins should stage a delta | They [stage the snapshot beside the live table](origin-tables.md), which keeps their digest independent of the delta |
| A cache of profiles would spare the compilers | Not tried. Higher thresholds and nice 10 did most of it |
| The healthy median doubles with children a relay | It does not: 53 ms at 304 subscribers and 62 at 1,008, with 168 a relay. The old cause was never isolated |

The second set of runs is in [the benchmarks](../docs/benchmarks.md). Sixteen machines could be had for subscribers, of the 91 that
1,000 with 1 GB each would take, so we traded the table's size for their number.

| Subscribers a machine | First bottleneck | Done |
|---|---|---|
| 11, with 1 GB | Collections that touched new memory | [The heap is touched at the start](heap.md) |
| 19, with 330 MB | The commit, in the worst seconds: an origin that builds a publish waits up to 200 ms for a safepoint | Nothing yet |
| 63, with 55 MB | No spare cores. Staging rested so much that it hardly outran the log | [Replay no longer rests](scheduling.md). A rewrite still takes two minutes there |

## What to try next

1. Find why the writer's answer takes 15 to 25 ms in a median second between zones 2 ms apart. With 20 ms between frames,
   that is what keeps healthy freshness over 50 ms.
2. Find the commits of 330 to 375 ms at the end of a publish, seen at 1 GB and at 10 GB. We suspect the disk.
3. Copy chunks between origins while they are built.
