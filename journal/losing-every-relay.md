# Losing every relay, with many tables

With 5,000 hosts of ten tables, [the loss of every relay](at-real-size.md#losing-every-relay) made the origins lose their leader again and again, and writes waited 44 s.
Admission bounded the hosts that each table *fed*. **Nothing bounded what the rest cost, and nothing counted the tables together.** A *link* here is one host of one table: an origin had up to 18,000.

## What the hosts cost

We guessed at handshakes and the ten queues' first children. But the log of that run shows delays of 900 ms while most tables fed only 16 to 100, so it was the line. These come from reading the code against that log:

| Cause | Size, for one origin | Now |
|---|---|---|
| A host in line dialled every other origin, and polled each | Up to 55,000 links and 10,000 handshakes. Its descriptors rose from 2,900 to 16,000 | It seeks another only if stand-ins fail it, and never while its own is overloaded |
| Each link began with a catalog | Tens of megabytes in the first second | The greeting names the catalog that the host has |
| Each link asked for a voucher every 400 ms, and a slice several times | 45,000 a second and more, each hashed by itself | The origin states a round. It answers on a beat, so that hosts share vouchers |
| Every table measured every fed link's socket, 100 times a second | A task and a system call each, on the one thread that sends | One measurement serves a connection's tables |
| Each report went to the other origins by itself | 70,000 frames a second | They go together, every 50 ms |
| A host drew a stand-in for each table, even for one change a second | Up to ten handshakes a host, mostly with the same few | It draws by hash, and up to 512 bytes come from the origin |
| Lateness counted only in a table that fed 200, and Raft's never | | Both count once the origin has 200 links |

None of these was measured by itself.

**At rest,** a program sent three real origins the reports of 2,500 hosts of ten tables, on shared cores. That took about 45% of a core of each, beside the compiler.
Of the samples in Java, decoding had 30%, keeping 31% and the dashboard's sample of freshness 20%. The young collector took 12% of a core more.
A kept report now shares what is unchanged with the last, which took the collector to 5% in one run, with no clear gain in the sum. The sample now builds totals, and not a whole status.
The leader's deciders took a tenth of a core *for each table*, which quiet tables now share. What is left is that every origin decodes every report, 55,000 a second.

## The rule

`OriginLoad` counts the links of all tables. [The internals](../docs/internals/stream.md#stand-ins) have the numbers.

| Option | Verdict |
|---|---|
| One queue for all tables | Not built. Tables run on loops of their own, and ten queues that cut by a fifth on one signal act as one |
| Lower priority for the threads that serve hosts | Not built. A table's stream loop also carries the log to the origin's own table, for which writes wait |
| Fill the link, and back off at a delay, as before | Kept only for hosts that stand-ins fail. The first delay came 0.6 s after the loss, with the harm done |
| **Feed a thousand links, set the round by the count of the rest, and stretch it while Raft is late** | Chosen |
| Stand-ins as true parents, so that the line costs nothing | The only design whose cost does not grow with the fleet. It needs [signed ticks](no-relay-left.md#stand-ins) |
| Fewer reports | Not built. Five seconds of silence, and the telling of twins, rest on one a second |

## What failed

- **Four cores cannot show it.** A host with the product's followers and no rows took about 2.5% of a core, so a hundred saturated them at rest.
- **Nor could 32, at first.** With 1,000 such hosts they were saturated before any relay died, and five runs of six ended without an outage. The benchmark's hosts now ask for frames of 100 ms.
- **The first mend let a host that was far behind ask again at once.** 5,000 starved hosts on 60 machines, with origins of 8 cores, were no fair trial, but they showed this. The leader mostly stayed, yet writes waited 37 s.
  Each such voucher cut up to 2.5 MB of log for a slice, on the loop that feeds the origin's own table: a fifth of all samples. Answers now take at most a third of that loop.
- **A very narrow link still loses its leader.** With 90 hosts, 400 changes/s and 10 Mbit/s, there were elections and a write waited 4.5 s. It was not traced.
  The 16 hosts that each table always feeds take about half of such a link, and their codebooks come at once.

Hosts that have been cut off for 8 s still ask the directory once for each table, on the port that writers use.

## Results

`CrowdedOriginsTest` has 300 simulated hosts of eight tables and two origins. Before, each origin fed all its 1,200 links. Now it feeds at most 1,000, no change takes 3 s, and while Raft is late it feeds under 160.
The simulator has no processors, so it cannot show the limit on the loop's time.

[One run with 2,016 real hosts](at-real-size.md), on dd19a91e, had no election and no sick origin in the outage. In the default table's worst second, a change reached 99% in 2.7 s, against a target of 3.
**A write waited 413 ms, against an aim of 250** and 140 before the outage. An origin's descriptors peaked at 1,586, against 1,238 at rest.
Three of the five origins shed, mostly in the first seconds. One met delays of 190 ms although it fed only about 20 hosts a table, so the fleet's first questions may be the next limit. That was not traced.

**The code from before was not run at that size, and this code has not run with 5,000 hosts.** `benchmarks/lost_relays.py` has run to its end only with 30 and 90 hosts.
