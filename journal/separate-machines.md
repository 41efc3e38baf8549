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

The figures are in [the benchmarks](../docs/benchmarks.md). 1,000 subscribers were planned, and machines for 306 could
be had.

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

## What to try next

1. Touch fresh slabs on a worker before the writer needs them, and copy chunks in there too.
2. Let origins stage a new version as a delta over the live table, as subscribers do. That removes the wait above,
   and the second whole table.
3. Start subscribers from an ahead-of-time cache with profiles, to spare the compilers.
4. Find why the healthy median second doubled from 51 ms at 6 children a relay to 106 ms at about 75. The frame
   interval is 20 ms at both. A slow machine among the 40 would do it, as 99% of 306 leaves out only three.
