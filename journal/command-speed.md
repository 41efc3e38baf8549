# Timing every command

Nobody had timed the commands and endpoints as a user meets them. `bin/rig timings` does, from outside, on
a small and a large input; [the manual](../docs/internals/timings.md) has the figures of release 0.1. Unless said
otherwise, those here are from a quiet 8-core virtual machine, with TLS.

## What stood out

| | Before | After | Cause |
|---|---|---|---|
| `HMGET` of all 10,000 tags of a row | 235 ms | 9-14 ms | Each name walked the row. It grew with the square, on a thread that other clients share. Now more than eight names share one walk and bisect |
| Any command, when the first origin's machine is dead (4 cores) | 3.9 s | 0.8 s | A dead machine refuses nothing, so the call waited out the connect timeout. Now one that takes over 250 ms to accept is tried last, with the full timeout |
| Any command, with credentials of another authority (4 cores) | 10.7 s | 0.5 s | It was retried as an outage. Now a round in which every origin fails on trust is the last. `Writer`, and so `write`, still retries until its timeout |
| `write --follow`, 1M changes | 8.1 s | 5.1 s | It sent a write before each read of its input, even with more waiting |
| A trivial command | 0.52-0.76 s | 0.24-0.31 s | Below |

The second and third were not found by the timings, in which all origins are healthy, but by
[using a cluster on separate machines](secure-cluster-trial.md).

## Start-up

`status` over TLS on a slower 4-core machine, the variants timed one after another, each as the mean of five runs, twice:

| Variant | Wall, ms | CPU, ms |
|---|---|---|
| One start-up cache for nodes and commands, recorded without TLS | 976, 1,012 | 1,438, 1,498 |
| A cache of the commands' own, recorded with TLS | 914, 916 | 1,394, 1,412 |
| The same, with its classes linked ahead | 808, 790 | 1,392, 1,364 |
| And the libraries initialised on three threads while the flags are parsed (chosen) | 526, 530 | 1,194, 1,214 |

Our guess was that class loading was the cost, as 1,319 of 4,654 classes missed the old cache. Putting them
in it won under a tenth. The time is in static initialisers that run in the interpreter, and no cache of Java 25
holds their results: picocli's reflection about 160 ms, the JDK's table for P-256 85 ms, BoringSSL's probing
80 ms, Jackson's mapper 80 ms. They do not depend on each other, so `HeadStart` overlaps them. The machine's
speed drifted by a fifth between sets: a later one gave 870 against 570 ms for `versions` with TLS, and
620 against 460 without, with the same CPU before and after. **So this saves waiting, and little or no CPU**: on one
core, expect a small gain at best.

Linking ahead loads every cached class at start, which is why nodes keep an unlinked cache and commands need
a second. Both are written at once, but the first run went from 12 to 16 s on that machine. The linked cache leaves out
picocli, whose classes are too old for it, and still wins.

When origins moved to ZGC, which has no compressed pointers, the nodes' cache stopped fitting them, and nothing
said so. They now have a third, recorded with their own flags: on three busy cores one origin is ready in 2.1-2.5 s with it
and 3.1-5.1 s without. `.ci/check-release` now runs with `-XX:AOTMode=on`, which fails on a cache that does not fit.
The manual's timings were taken before both changes, at 2c754b3.

No gain outside the noise: one compiler thread, later compilation, a larger first heap, no bytecode
verification, and no replay of recorded profiles. `-Xint` took four times as long. Not tried: a native image
or a resident helper process, each a second thing to build and trust, to save a quarter of a second.

## Left alone

- `write` of a large file runs at 200,000 changes/s, and one HTTP request of 100,000 at 270,000. Sending pieces
  without waiting could win a quarter, and would lose the promise that what is saved is the start of the input.
- `/v1/dump` runs at about 270 MB/s on one thread. More threads would be taken from the bidder beside it.
- `HGET` walks its row, so a tag at the end of 10,000 takes 2 ms before the JIT has warmed. Rows have about 45.
