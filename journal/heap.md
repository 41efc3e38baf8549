# Heaps that follow what is live

Over twenty refreshes an origin's resident memory rose from 1.35 to 2.9 GB, and a subscriber's from 309 to 728 MB.
With capped heaps both levelled off, which suggested sizing and not a leak.

## No leak

Over six minutes into such a run, a full collection left 13 MB on a subscriber and 87 MB on an origin, 75 MB of it byte
arrays. Raft's cache alone may hold 64 MB. Yet under the old flags an origin had committed 9,712 MB after 42 s, with 168 MB
in use, and a subscriber 1,440 MB with 13.

G1 grows a heap, by up to its own size, when pauses take more than a share of the time. For a heap far under its limit
that share is 1%, which a busy machine passes easily. It shrinks only after a marking cycle, and a huge heap
seldom needs one. Its periodic cycle runs only when there has been no collection at all, so never under load.

## Options

| Option | Result |
|---|---|
| A fixed `-Xmx` for each role | Levels off, but a limit that suits 20 MB tables ends the process on a large one, and a publish sizes its work by the limit |
| `GCTimeRatio` | Not run: on a large machine the 1% floor applies whatever it says |
| Grow by one region at a time (`G1ExpandByPercentOfAvailable=0`), with small regions and a fixed least young generation | Origins and relays levelled off, as they promote enough to run marking cycles. A subscriber runs none, and on starved cores crept from 86 to 176 MB of heap in seven minutes |
| The same, with the subscriber's young generation at 40% of its heap | Chosen. Growth now makes collections rarer, which ends the growth: 68 and 72 MB after eight minutes |

Origins then moved to ZGC for its short pauses, with timers that do the same job there.

## Figures

`bin/rig fleet --scenario soak --subscribers 2 --relays 2 --rows 20000 --rate 12000 --steady 12s --full-jvms`, one run
each, on a busy machine; the later ones had three shared cores. Resident MB, as means by quarter of the run.

| | Origin | Relay | Subscriber |
|---|---|---|---|
| Before | 1,352, 2,143, 2,395, 2,903 | 239, 281, 285, 294 | 309, 550, 657, 728 |
| After, origins on G1 (34f50d8) | 611, 694, 693, 689 | 179, 191, 190, 193 | 205, 225, 226, 225 |
| After, origins on ZGC (c35bddb), with `--rate 3000 --steady 3s` | 580, 932, 1,030, 1,057 | 152, 174, 178, 158 | 174, 213, 217, 224 |

No process had made a full collection when they were counted, eight minutes into the second run. The full command on ZGC
origins overloaded its three cores, and was stopped after four refreshes. In the lighter run an origin's mean stayed
between 920 and 1,150 MB from the third minute to the eighth, with about 200 MB live. That is higher and less even than on G1.

Under heavy load, with origins on ZGC, a limit of 30 GB and shared cores:

| Load | Result | Peak resident memory |
|---|---|---|
| `bin/rig writes --http --rate 200000 --per-write 1000 --threads 8 --duration 12s`, three origins on 14 cores, two runs | 225,000 and 174,000 changes/s, with no change of leader | 2.7 and 2.2 GB on one origin, 1.0 on the others |
| A publish of 10.1 GB of JSON Lines to one origin on 11 cores, once | 37 s, with no allocation stall | 6.6 GB when it returned, before the table had loaded. The fullest heap fell from 5.9 GB to 0.2 in its collection |

## A target for the origin's heap

Timers were not enough. A publish or an export allocates 1 to 2 GB a second, so the heap reached 4.1 GB between two collections with
0.2 GB live. We tried a soft limit, which ZGC collects early to keep and passes sooner than stall.

Each run was one origin on four cores, shared with the command: `bin/rig table T --rows N`, `tidemark publish T --at 0 --wait` twice, then
`tidemark export --at 0`, with `-Xlog:gc`. The larger table had `-XX:ActiveProcessorCount=13`, for the full twelve workers. No run had
an allocation stall.

| Soft limit | 1.1 GB table, two runs: peak resident GB | Seconds collecting | 3.9 GB table, one run: peak | Seconds collecting |
|---|---|---|---|---|
| None (8 GiB for the larger table) | 5.6, 6.2 | 1.2, 1.2 | 11.7 | 2.7 |
| 1 GiB | 2.5, 2.5 | 2.5, 2.8 | 6.2 | 33 |
| **2 GiB** | 3.5, 3.5 | 1.0, 1.1 | 6.7 | 5.1 |

1 GiB looked best until the larger table, whose partitions in flight came to more than that. They grow with the table and the
workers, so from about twice that size the same will happen at 2 GiB: the build then costs more processor time, and the heap grows as it must. We
did not run that. `HeapTarget` sets the limit at the start, because the JVM refuses a flag that is above the heap's own limit. An origin that
is building nothing now has [a lower one](origin-stalls.md#growing-the-heap).

## A subscriber's heap is touched in advance

On separate machines the worst seconds of a load were collections, of up to 227 ms, while the heap grew. Five
8-core machines, each with 11 subscribers and its own flags, then went through one first load and one full rewrite of 1 GB.

| Flags | Longest pause, ms | Pauses over 30 ms | Paused in all, s |
|---|---|---|---|
| G1 from 80 MB | 198 | 166 | 21.8 |
| The same with one collecting thread | 149 | 112 | 18.0 |
| **G1 from 192 MB, touched at the start** | 69 | 28 | 7.6 |
| The same with one collecting thread | 63 | 39 | 8.5 |
| ZGC, aiming at 192 MB | 1,285 | 2,142 | 396 |

ZGC was the guess, as it had cured the origins. With eleven processes on eight cores it took the machine for itself,
and its loads took three times as long. The price of the choice is 110 MB a process.

Origins still wait up to 190 ms for a thread to reach a safepoint while they build a publish, probably in first
touches too. That origin is a follower, and its relays ask a standby, so we did not spend 2 GB on every origin to cure it.

## The creep over an hour

A subscriber's resident memory was 255, 282, 295 and 301 MB by quarter of an hour of 48 refreshes. Those figures are below what a heap
touched in advance takes, so we infer that the run had the older flags, whose heap started at 80 MB and grew. We ran today's flags
with native memory tracking: `bin/rig fleet --origins 1 --relays 2 --subscribers 2 --rows 30000 --tls --full-jvms
--subscriber-jvm-flag=-XX:NativeMemoryTracking=summary`, with `build:10,publish+kill-relay+heal` over and over. One subscriber, in MB:

| After refreshes | 1 | 6 | 11 | 15 | 21 |
|---|---|---|---|---|---|
| Code cache | 17.3 | 20.0 | 21.2 | 22.3 | 23.7 |
| Metaspace | 19.2 | 19.7 | 19.9 | 20.0 | 20.2 |
| Heap, and the collector's tables | 241 | 241 | 241 | 241 | 241 |
| Direct buffers | 4.4 | 4.4 | 4.4 | 4.4 | 4.4 |
| Anonymous resident memory, with the table | 337 | 335 | 340 | 337 | 349 |

Only the code cache grows steadily, by 0.25 MB a refresh, as rare paths get compiled. The total swings by 10 MB with staging and the compiler's
scratch. An earlier run of 19 refreshes agreed. We found no leak, but both runs took under ten minutes, and the hour was not repeated.
