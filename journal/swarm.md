# The swarm: near the wire bound, with short queues

[docs/internals/bulk.md](../docs/internals/bulk.md) says how it works, and
[chunk-choice.md](chunk-choice.md) why peers pull. This page has the other choices and the figures.

Unless a line says otherwise: 50 subscribers at 200 Mbit/s, 3 relays and 3 origins at 1 Gbit/s, 4,096
chunks of 100 KB of random bytes, so a wire bound of 16.38 s. Packet headers alone cost 1.046 times that.

## The last subscriber finished 3 s after the median

The first version had a median of 1.12 times the bound in the simulator, and a last subscriber at 1.33.
That looks like a slow last chunk, and it was not. After 4 s the worst node had 751 chunks and the best
930; after 12 s, 2,130 and 2,820. The laggards were those with the fewest neighbours, and since a
subscriber's link is its limit, time once lost is never made up.

Each window was "what arrived in the last 80 ms". When everybody's requests take about 80 ms, that rule
keeps any division of the bandwidth as it is, fair or not. And the window on each neighbour allowed about
one block, so a node's share followed from how many neighbours it had.

| Change (simulated, seed 1) | Median | Last |
|---|---|---|
| First version: 40 ms to send, 80 ms to request | 1.12 | 1.33 |
| 25 and 60 ms | 1.21 | 1.35 |
| 60 and 120 ms | 1.08 | 1.23 |
| 40 and 80 ms, twice the window on each neighbour | 1.11 | 1.19 |
| 40 and 80 ms, senders serve the furthest behind first | 1.12 | 1.12 |
| 25 and 60 ms, twice on each neighbour, 4 blocks added to each window | 1.09 | 1.13 |
| The same, and the furthest behind first | 1.09 | 1.09 |
| **30 and 70 ms, with all three** | **1.08** | **1.08** |

The added blocks matter most to whoever gets least, which pulls shares together. Longer windows buy
little more, and the reference network drops packets once its queue passes 50 ms. A dropped packet of
the stream can cost it a retransmission timeout, so the windows stay short.

## Requests wait in the program, not on the link

A relay's 100 children all ask at once. Written straight to the sockets, their answers would queue ahead
of the stream. So receivers confirm each block, and a sender keeps only about 30 ms of them unconfirmed.
The windows follow the measured rate and need no setting for a link's speed. With the links full, the
worst subscriber's round trip on a stand-in stream had a median of 6 to 11 ms and a 99th percentile of
33 to 52 ms; on starved cores that reached 242 ms. Assigned paths, with a fixed 12 chunks under way, had 16 and 103 ms.

## One copy a zone

The simple rule, that a parent gives a chunk again once it has had a second to spread, cannot work alone.
A relay is five times as fast as its children, so a second after it gave a chunk, most of them have still
not seen it nearby. So a child says how hungry it is, and one whose peers keep it busy gets only chunks
that nobody was given. Origins sent 1.000 to 1.039 copies in real runs, at 6, 12 and 50 subscribers.

One simulated fleet drew 1.79 copies a zone, and another 2.09. The guess was that a relay's requests
waited behind its neighbour's hundred subscribers, until it took the neighbour for slow. Separate queues
for relays and subscribers changed nothing (1.793), and were taken out again. The cause was a refused
connection: see [faults-found/bulk.md](faults-found/bulk.md).

A subscriber has two parents. That was meant for failover, but it also joins the relays' families into
one swarm for the zone, with no talk between relays.

## One file of chunks, checked on every read

A file for each chunk means 4,096 creations and syncs a table. Writing each chunk at its final offset
does not suit a writer, which knows no offsets until the end. So chunks are appended to one file, with an
index beside it. Every block carries a 64-bit checksum bound to its chunk's hash and its place. Then the
order of writes does not matter, a restart reads only the index, a block is checked without reading the
rest of a 30 MB chunk, and SHA-256 runs once for each chunk rather than once for each upload.

## Real processes

```sh
bin/rig swarm --dir /dev/shm/swarm [--slow 0.05 --dying 0.1] [--libtorrent]
```

All 56 processes shared one 32-core machine, which other work held at a load of 10 to 170. Copies were
on tmpfs. JVMs warm up on one transfer first, and every subscriber's bytes were checked. libtorrent
2.0.8 ran with its `high_performance_seed` preset, TCP only, pieces of 256 KiB and peers added by address;
at 12 subscribers its defaults and 128 KiB pieces were within 1% of that.

| Run | Load | Median | Last | Over the bound | Origin copies | Processor, a subscriber |
|---|---|---|---|---|---|---|
| 1 subscriber, 1 relay, 150 MB | about 90 | 6.55 s | 6.55 s | 1.09 | 1.000 | 2.7 s |
| 12, first version, not warmed up, 300 MB | about 10 | 14.20 s | 14.51 s | 1.21 | 1.001 | 10.7 s |
| 12, before shares were evened out | 15 | 18.56 s | 20.14 s | 1.23 | 1.001 | 8.6 s |
| 50, before shares were evened out | 30 to 105 | 38.48 s | 42.92 s | 2.62 | 1.037 | 8.7 s |
| 6, 2 relays | 65 | 18.92 s | 19.15 s | 1.17 | 1.001 | profiled |
| 50 | 80 to 120 | 26.98 s | 27.18 s | 1.66 | 1.001 | 8.6 s |
| 50, of which 3 slow and 5 dying | 110 to 120 | 22.37 s | 22.55 s | 1.38 | 1.039 | 9.7 s |
| libtorrent, 12, 150 MB | about 170 | 6.89 s | 7.25 s | 1.21 | 5.7 | 1.4 s |
| libtorrent, 50 | 90 to 110 | 18.49 s | 19.95 s | 1.22 | 11.0 | 6.1 s |

The target of 1.25 for 50 healthy subscribers was missed in these runs, and libtorrent met it. It had
help from the origins, which sent 11 copies, and it needs less processor.

A subscriber needs about half a core to take and pass on 25 MB/s, so 50 of them need most of the machine
to themselves. Over 4 s, the compiler took 0.6 s, the loop 0.6 s and the workers 0.6 s. A
profile was flat but for SHA-256, at a sixth. Looking after neighbours once a tick rather than on every
event, with a transfer to warm up, took a subscriber from 36 to 21 ms a megabyte. Windows half as large
again did not help on starved cores: side by side, 2.82 times the bound against 2.61.

### With larger chunks

The runs above were short of processor, so the cure was [to need less](loading.md). The benchmark's defaults
now follow the product: 1,365 chunks of 327 KB (a bound of 17.85 s), and each role's own JVM flags.

`bin/rig swarm --dir /dev/shm/swarm --subscribers 12 --relays 2`, with all 17 processes on six cores. Origins sent
1.000 to 1.001 copies in every run. 50 subscribers were not run again.

| | Last, over the bound | Processor, a subscriber | Stream's round trip, 99% |
|---|---|---|---|
| 100 KB chunks, the old flags | 1.26 | 8.6 s | 36 ms |
| 327 KB chunks, the old flags, profiled | 1.19 | 6.9 s | 44 ms |
| The product's flags, before the compiler's thresholds rose | 1.24 | 7.4 s | 34 ms |
| **As it is** | **1.14, 1.17, 1.18** | **5.5 to 6.2 s** | **33 to 35 ms** |
| With `--slow 0.08 --dying 0.1` | 1.15 | 6.2 s | 33 ms |
| Requests for 110 ms | 1.18 | 6.2 s | 45 ms |
| The same, and 50 ms to send | 1.13 | 6.3 s | 41 ms |
| 50 ms to send, at subscribers only | 1.18 | 6.7 s | 47 ms |

Longer windows gained no more than runs differ, and each cost the stream about 10 ms, so they stay as they were.

## Large fleets, simulated

```sh
bin/rig swarm-sim --zones 3 --subscribers 5000 --relays 51 --chunks 256 --chunk-bytes 100000
```

The production code runs on reference links, with 0.2 to 0.4 ms one way inside a zone and about 1 ms
between zones. A chunk is a token that weighs 100 KB on the links. Every other message has its true size,
and all pay for packet headers. Computing and disks take no time, and no packet is lost. One seed each.

| Subscribers | Relays | Chunks | Bound | 99% | All | Origin copies a zone, with headers | Received beside the table |
|---|---|---|---|---|---|---|---|
| 1,000 | 12 | 1,024 | 4.10 s | 4.65 s | 4.65 s | 1.047 | 481 KB |
| 1,000 | 12 | 256 | 1.02 s | 1.37 s | 1.40 s | 1.047 | 297 KB |
| 5,000 | 51 | 256 | 1.02 s | 1.41 s | 1.57 s | 1.047 | 294 KB |
| 20,000 | 201 | 256 | 1.02 s | 1.42 s | 1.56 s | 1.047 | 292 KB |

The two sizes at 1,000 fit 0.3 s plus 1.07 times the bound, and the fixed part hardly grows with the
fleet. Projected from that, a 10 GB table (3.9 GB compressed, a bound of 156 s) takes about 167 s. The
projection has 100 KB chunks, where that table has 1 MB ones; six real subscribers took 1.34 times the
bound for 200 of those and 1.16 for 500, which fits 2.3 s plus the headers' share.

An introduction names at most 20 nodes, and a child asks for one only while it has too few peers. The
last column includes them, with the manifest, the announcements and the duplicate last chunks.

## Slow subscribers doubled the copies

With 1,001 real subscribers the origins sent 1.5 copies a zone, where the simulator had always given 1.05. It gave 2.09
once we slowed its subscribers to the 84 Mbit/s that the real ones' processors allowed.

A zone's two gateways each take half from an origin and trade the rest. Each also had 200 children with four blocks
requested, and slow ones hold their place in the window for longer. The sibling's requests stood in that queue, so it
looked slow, and both went back to the origin.

| A sibling relay's requests | 200 subscribers, 10 relays | 334 and 4 |
|---|---|---|
| Queue with the children's | 2.03 copies a zone | Not run; 2.09 at 1,001 and 10 |
| Have a head start of 0.3 or 2 s | 1.05 | 1.73 with 1 s |
| **Go first** | | 1.05 |

The head start looked like a cure at the small size, but the queue grows with the children. Subscribers finish no later
either way: 33.7 s against 33.8. Snapshots that nobody waits for still queue behind a delta.

## Limits

- A chunk is passed on only once it is whole, so few large chunks spread slowly: ten of 20 MB took six
  subscribers 1.75 times the bound.
- Subscribers that all refuse connections cannot trade, and each draws a copy from a relay.
- A link that needs over 10 s for one block, below about 100 kbit/s, is taken for dead.
