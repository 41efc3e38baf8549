# One frame for a connection's tables

Each table sent its own frames at its own times. The harder target's host took 190 packets a second, and its two threads woke over a thousand times. A wake-up costs 35 to 50 µs whatever it brings.
Now busy tables share a packet, a quiet table asks no standby while the connection is heard, and timers share one alarm. Nothing changed on the wire.

Every figure is from four cores of a busy machine, with TLS, in single runs unless it says otherwise. Trust the counts, and only the ratios of processor time.

## The host

It holds ten named tables, and a tenth of the three busy ones, which have 20,000 changes/s. It compiles early, to stand in for an old process. The compilers' own time is left out.

| | Before | Now | Before, at 100 ms | Now, at 100 ms |
|---|---|---|---|---|
| Packets a second, in; out | 190; 36 | **107; 20** | 59; 12 | 44; 11 |
| Wake-ups a second of the sockets' thread; the tables' | 633; 439 | **299; 223** | 288; 224 | 196; 166 |
| KB/s | 114 | 108 | 94 | 93 |
| Percent of a core | 7.5 | **5.8** | 5.2 | 4.7 |

So the target of 5% is met only with `--frame-interval 100ms`, and with no checkpoint in the sample. The three changes were not timed apart. By the counts:

| Cause | Change | Saves, a second |
|---|---|---|
| Three busy tables each opened a slot with their own first batch, up to 10 ms apart | The first tells the others (`SlotClock`), at origins and at relays | About 50 packets |
| After each change, a quiet table asked its standbys, and they sent the next change again | It waits for the connection's silence (`SilenceWatch`) | 16 packets out, and about 30 in |
| Each frame set a timer and cancelled one, and both woke the sockets' thread | One alarm for all (`SharedTimers`) | About 200 wake-ups |

| Not built | Why |
|---|---|
| A relay holds busy tables' frames for a beat of its own | Changes would wait twice |
| The leader commits all tables on one beat | Writers keep their own time, so changes would wait twice there |
| Any table opens the shared slot | A quiet table would make a lone busy one's batch miss its frame, for no packet saved in most slots |
| One tick for all tables, or ticks that ride with a busy frame | They already share a packet. It would save ten a second, and each table must still take its tick |
| The tables run on the sockets' thread | It saves half the wake-ups, and one table's long task would stop them all |
| `default` joins the shared connection | It would gain a hand-off. In `bin/rig harder` it is the large table, so that host keeps 50 more packets than the one above |

The price is that a busy table's change can wait 10 ms longer beside another busy table. And a relay that is stuck in one quiet table alone is left by the slower rules.

A host with one whole table at 2,000 changes/s took 3.6 and 4.0%, against a target of 3: **missed**. Applying is 1.5 of that, the frames 1.2, and the scrub and other chores 0.7.
It allocates 1.9 KB a change, from dozens of places, the largest of which has 5%. A process that is really ten minutes old was not run.

## A frame at the relay

With 400 children at 20,000 frames a second, a frame cost the relay's thread 14.5 µs, and the whole young process 20 to 22.

| Part | µs |
|---|---|
| The kernel, which on loopback also receives it | 5.3 |
| BoringSSL | 1.8 |
| Netty's TLS handler and buffers | 1.3 |
| Netty's queue and promises, and our queue of tasks | 3 |
| Choosing the frame | 1.1 |
| Its own parents, and polls | 2 |

Frames of up to 16 KB now go through TLS and into the socket in one step, from two buffers that a loop's links share (`DirectSend`). The whole process took 0.35, 0.38 and 0.38 of a core against 0.41 and 0.40,
which is 18 to 20 µs against 21 to 22. We had hoped for a quarter. The floor of kernel and cipher is 7. Reading still goes through Netty, where a profile promised a host 5% of its time for a second transport.

`experiments/stream/run --tls --harder --rate 16000` has the ten tables:

| Children of one relay | Before | Now |
|---|---|---|
| 50 | 0.48 of a core; 24 ms to 99% in the median | 0.34; 27 ms |
| 200 | | 0.48 on two threads, of which zstd has 0.07 |
| 400 | | **Not shown.** The children, the origin and the relay shared four cores at a load of 130, and the children never caught up |
