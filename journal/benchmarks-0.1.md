# The benchmarks of release 0.1

As they stood at a24d765, against the targets of that time. [The manual](../docs/benchmarks.md) has the current figures.

Every figure comes from `bin/rig`, which [checks every answer](../docs/internals/testing.md#what-is-checked) as it measures.
The workload is 2,000 changes/s of about 100 bytes on Zipf keys, against rows of about 1 KB. **Freshness** is
the time from when a change was due to be sent until 99%, or 100%, of subscribers show it, in the worst
second. Where several runs were made, all are given or their range is.

| Setting | Hardware |
|---|---|
| **Idle** | One 32-core AMD EPYC virtual machine with 128 GB and nothing else on it. Its host has other tenants |
| **Busy** | The same kind of machine with other work on it |
| **Separate** | Virtual machines in three zones at least 2 ms apart, with TLS, running the roles of [a fleet on separate machines](../docs/internals/testing.md#a-fleet-on-separate-machines). Origins have 8 cores and relays 4, each capped at 1 Gbit/s. Subscribers share 8-core machines, each capped at 200 Mbit/s times its subscribers, which is not quite a cap on each. Traffic crosses tunnels that use the cores, and processors differ by up to a factor of two. After memory is freed, [a machine's network stalls every 2 s](separate-machines.md#freeing-memory-stalls-these-machines). Wall clocks differed by up to 109 ms, and were corrected to within 3 ms |

## Targets

| What | Target | Measured | |
|---|---|---|---|
| Freshness with a refresh, a relay killed and another frozen | 99% in 250 ms, 100% in 1 s | [1,001 subscribers with 1 GB each](#1001-subscribers-with-1-gb-each): 197 and 203 ms in that refresh, and 273 and 356 ms for 100%. Elsewhere in those two runs, four seconds with no lost leader reached 254 to 314 ms | Met through the faults; **missed** over whole runs |
| Freshness with the leader killed or frozen | 99% in 1.5 s | Killed, at 1,001: 292 and 354 ms. Frozen, [at 300](#peers): 374 to 443 ms | Met |
| Freshness when healthy | 99% in 50 ms | At 1,001: 63 and 47 ms, with medians of 42 and 43. In the worse second the host took 21% of a machine. [At 300](#peers): 46 to 50 ms | Met in 1 of 2 runs at 1,001 |
| Relay cost | 1,000 subscribers a core, within 250 ms | [3,003 processes on three relay cores](#3003-subscribers-on-three-relay-cores): 0.54 of a core and 276 ms, with a median of 141. One relay that is nobody's standby: 0.55 and 129 to 132 ms, and 0.75 and 123 ms with 2,000 [children that keep no table](failover.md) | **Missed** by 26 ms with standbys |
| Origin throughput | 200,000 changes/s | `Writer` 199,000, 212,000 and 231,000; HTTP 186,000 and 244,000. `bin/rig writes --rows 200000`, busy | Met in 3 of 5 runs |
| Full snapshot | 99% in 1.25 x the wire bound | With a core or more each: 1.09 x at 10 GB, 1.18 x at 20 subscribers, and 1.14 x for [the transfer alone](#the-swarm) at 50. At 1,001, with 11 on each 8 saturated cores: 2.6 to 3.1 x | Met with a core each; **missed** with less |
| 10% refresh, bytes | 15% of a snapshot | 1.3%: 5.7 of 444 MB | Met |
| 10% refresh, time | 4 x faster than BitTorrent | In one wave: 4.4 s at 55 and 7.1 s at 1,001, after a `publish` of 16 to 21 s. libtorrent moves the compressed file to 50 in 21.1 and 22.8 s, without loading it | Met from acceptance, at 55 |
| 10 GB refresh, every row changed | 10 minutes | [540 s at three subscribers](#10-and-33-gb), from the start of `publish`. From that run's parts, [573 s for a simulated 5,000](rollout.md#a-simulated-fleet), and 627 if the slowest hosts stage in 220 s, not 185 | Met in simulation, narrowly |
| Bytes leaving the origins | 1.2 copies a zone | 1.00 to 1.06 at 1,001 subscribers. Relays take the snapshot as well as the delta, so a delta of over a fifth of it would miss | Met |
| `publish` | 200 MB/s on 8 cores | JSON Lines with one origin: 181 to 243 MB/s at 1.3 GB, 261 and 337 at 13 GB; CSV 71 and Parquet 33, in files that are smaller for the same rows; Parquet has since become [about a tenth quicker](publish-speed.md). Busy. Three origins, separate: 51 to 125, [bound by two transfers in turn](publish-speed.md) | **Missed** with three origins |
| Lookup of a row | 2 x each peer; no allocation | Copying a row: about 3 to 5 x RocksDB and Hollow. 1.0 to 1.2 x `ConcurrentHashMap` and 1.0 to 1.5 x Sparkey, [which also take two cache misses](lookups.md). At 1 and 10 million rows. No allocation | **Missed** against two |
| Reads during a switch, 11 GB | p99.9 within 1.2 x; no stall over 1 ms | 0.86, 0.98 and 1.48 x; within the stall limit in all. `bin/rig reads switch`, the store alone, busy | Met in 2 of 3 runs |
| Subscriber memory | 1.25 x the encoded rows | The table: 1.14 x over a simulated day (1.245 x raw). The whole process: 1.13 x at 11 GB, 1.10 x at 33 GB | Met |
| Subscriber CPU | 3% of a core | With the rig's reads, separate: 5.8% two minutes after the start at 1 GB, and 4.3% at 11 MB. [It pays for 50 wake-ups a second](subscriber-cpu.md) | **Missed** |
| Restart from disk | 3 s a GB | 1.1 GB from files in memory: 1.8 to 3.3 s on four cores, 2.6 to 3.5 on two, 4.1 to 5.2 on one. Busy | Met on four cores |
| Snapshot loads caused by relay faults | None | None, in any run | Met |
| A wrong row is noticed | In 1 s, or one scrub pass | Within 1 s in the simulator; within a pass on real processes. A pass takes four minutes a GB | Met |

[Timings](../docs/internals/timings.md) has each command and endpoint.

## 1,001 subscribers with 1 GB each

Separate, two runs, with 11 subscribers on each of 91 machines, ten relays, and each refresh in one wave. Every change, sampled
read and final table was right, and the faults caused no snapshot load. The first figure is of commit d56d539, and the second of b79c140.

```sh
bin/rig driver --subscribers 1001 --rows 1000000 --script build,publish,warm-up:20s,steady:15s,build:10,publish:one-wave+wait:3s,\
rewrite:100,publish:one-wave+wait:12s,steady:3s,rewrite:100,publish:one-wave+wait:14s,steady:5s ...
```

| | Size | `publish`, s | Then served by 99%, s | Freshness, 99% | 100% |
|---|---|---|---|---|---|
| Cold start | 445 MB | 17, 19 | 56, 52 | 91, 83 | 117, 111 |
| Steady | | | | 63, 47 | 74, 58 |
| 10% refresh | 5.7 MB | 16, 18 | 7.1, 7.0 | 183, 167 | 202, 209 |
| Every row rewritten, with a relay killed and another frozen | 444 MB | 16, 16 | 53, 46 | 197, 203 | 273, 356 |
| The 10 s after it | | | | 234, 255 | 269, 290 |
| Rewritten again, with the leader and a third relay killed, and a fourth frozen | 444 MB | 17, 17 | 47, 46 | 314, 354 | 490, 385 |
| The 5 s after it | | | | 210, 292 | 293, 310 |

Subscribers sent each other over 98% of the tables' bytes, and their cores were 85 to 95% busy in the worst seconds. The slow seconds after a rewrite are
the machines' stalls as the old table is freed. A relay used 14% of a core when steady.

![Freshness through the run: relays struck at 197 s, and the leader and two more relays at 285 s](images/freshness.svg)
![The share of the fleet that serves each version](images/refresh.svg)
![CPU through the run](images/cpu.svg)

With 55 subscribers, a refresh of 2, 10 or 30% of the rows was 1.1, 5.7 or 17.1 MB, and took 2.7, 4.4 or 8.9 s after its `publish`.

## 3,003 subscribers on three relay cores

Separate, one run, with uncapped links, 10,000 rows, and 33 subscribers a machine under `conf/jvm/crowded`. Each relay was held to one core,
served 1,000 and stood by for 2,000. All 3,003 tables were right.

| Freshness, ms | Median second, 99% | Worst, 99% | 100% |
|---|---|---|---|
| Steady | 141 | 276 | 355 |
| 10% refresh, with a relay frozen | 236 | 642 | 730 |
| Afterwards, with 1,500 to a core | 221 | 1,031 | 1,125 |

In the worst steady second a relay's core was 93% busy, with the machine's own work included, and the relay waited 300 ms for it.

## 1,000 subscribers on one machine

They fit in its memory with an 11 MB table, at 84 MB each, but **not in its cores**. At 200 changes/s, one run's mass cold start took 314 s
and reached 6.0 s of lag. Steady freshness was 2.5 s, and 4.6 s in a refresh with relay faults. At 2,000 changes/s it was 8.3 s. Every answer
was right and every lag reported, but the run breaks the promise of 5 s. [The journal](crowd.md) has the command and the bottlenecks.

## 10 and 33 GB

One run each, at commit 3953f21 or before. No read was wrong.

| | Size | `publish` | Then served by all | Worst freshness |
|---|---|---|---|---|
| 10 million rows, separate, three subscribers: first load at 200 Mbit/s | 4,445 MB | 129 s | 194 s | 90 ms |
| Every row rewritten, with default waves and budgets | 4,442 MB | 126 s | 415 s | 309 ms; 1,288 as the origins then freed the old table |
| 10% refresh, at 1 Gbit/s | 57 MB | 124 s | 13.6 s | 381 ms |
| 30 million rows, busy, one origin and one subscriber on loopback: first load | 13,327 MB | 211 s | 30 s | 34 ms afterwards |

In the rewrite, origins peaked at 26 GB and subscribers, with `--memory-cap 27GB`, at 21 GB. The canary switched after 195 s, and the
others staged for 170 to 185 s at half a core. At 30 million rows the origin took 39 GB and the subscriber 37; no refresh was run, for lack of memory and disk.

```sh
bin/rig driver --subscribers 3 --rows 10000000 --patience 20m --script build,publish,steady:10s,rewrite:100,publish,steady:10s ...
bin/rig fleet --rows 30000000 --origins 1 --relays 0 --subscribers 1 --tls --full-jvms --patience 20m --script build,publish,steady:15s
```

## Against the baseline

The tag `baseline`, which is commit 007bcc4, and commit 2846990, alternately, three times each, idle. Each ran its own rig and JVM flags, and the
baseline's subscribers were given `-Xmx128m`. The first pair met a busy host.

| | Baseline | 2846990 |
|---|---|---|
| 100 subscribers: a refresh with a relay killed and another frozen | 193, 272, 188 ms | 81, 100, 61 ms |
| Leader killed | 764, 863, 976 ms | 324, 317, 352 ms |
| Steady | 68, 59, 56 ms | 38, 38, 40 ms |
| First load, which is **slower** | 5.3, 3.7, 3.5 s | 6.6, 5.2, 5.5 s |
| Freshness through it | 141, 336, 322 ms | 169, 144, 109 ms |
| 20 subscribers with 1 GB on the reference network: first load | 31.5, 23.0, 24.3 s | 26.1, 21.4, 22.0 s |
| Freshness through it | 2,055, 1,356, 1,968 ms | 37, 33, 32 ms |
| A 10% refresh, with canaries and four waves | 27.0, 19.5, 21.1 s | 12.4, 12.8, 12.9 s |
| Freshness through it | 313, 287, 321 ms | 110, 83, 86 ms |

```sh
bin/rig fleet --subscribers 100 --rows 10000 --stagger 30ms --script \
  build,publish,warm-up:15s,steady:8s,build:10,publish+kill-relay+freeze-relay,steady:3s,heal+wait:5s,kill-leader+wait:4s
bin/rig fleet --network reference --subscribers 20 --rows 1000000 --script build,publish,steady:3s,build:10,publish,steady:2s
```

## Other faults

[The peers' second table](#peers) has these faults on separate machines, where all stay within 150 ms. The runs below are at commits before 870733f.
Busy, one run each: 300 subscribers with 10,000 rows on 23 to 27 cores, and three relays and the origins on five others. The
steps are those of [the scenarios](../docs/internals/testing.md#scripts), and [the journal](catch-up.md) has the commands of the runs with
separate cores, which are the newer ones. No read was wrong.

| | Freshness of those on healthy paths, 99% and 100% | Reloads |
|---|---|---|
| Two of the three relays killed at once | 142, 167 ms | None |
| Each relay restarted in turn with an empty disk | 272, 274 ms | None |
| A deploy with disks kept | 566, 1,422 ms | None |
| The same at 200, with the starting JVMs on separate cores | 208, 293 ms | None |
| A deploy with empty disks | 194, 859 ms | One each |
| The same at 200, on separate cores | 152, 189 ms | One each |
| A zone of 100 cut off for ten minutes | 133, 187 ms | None |
| Its return on nine separate cores, which took 249 s | 418, 902 ms | None |
| The next 4 s, when the script had moved all 300 onto 14 cores | 1,371, 1,542 ms | |
| 100 return with offsets that the origins have dropped | 514, 537 ms | Those 100, current after 11 s |

The aim of 1 s is missed twice, for lack of cores. Half a deploy on shared cores had them 100% busy, and the last subscriber waited
645 ms a second for one; in those 4 s it waited 999. Replaying ten minutes of log costs a subscriber about 8 s of processor.

One 8-core machine with the origins, two relays and 12 subscribers held 20,000 changes/s for a minute: 51 ms in the median
second and 373 in the worst. A burst of 100,000/s for 10 s reached 2.0 s, and 5 s after its end freshness was 60 ms.

At commit 2846990, `bin/rig faults --rate 100` passed 120 rounds with 212 faults, and [the audit](../audit/README.md) its 12 runs with 136. Of four more, one **failed** its rule that writes
go on: [they were refused for the 7 s in which one origin's disk was full](faults-found/third-check.md#one-full-disk-stops-writes). `bin/rig sim` passed 5,000 seeds at ab61f78.

## An hour of refreshes and faults

Busy, one run of 73 minutes at commit eec1846, with TLS and default JVM flags: 48 refreshes of 30,000 rows at three subscribers, each with the leader frozen, or a relay killed and another
frozen. All 8.8 million changes were right, and the worst second was 658 ms. Means by quarter, in MB:

| | Disk | Resident memory | Threads | Descriptors | Percent of a core |
|---|---|---|---|---|---|
| Origin | 95, 108, 104, 106 | 1,175, 1,365, 1,325, 1,342 | 77 to 78 | 130 | 67, 61, 57, 53 |
| Relay | 32, 34, 34, 34 | 212, 222, 226, 230 | 37 to 38 | 93 to 94 | 9.0, 8.6, 7.7, 7.0 |
| Subscriber | 28, 30, 30, 30 | 380, 386, 388, 390 | 31 | 94 | 6.2, 4.5, 4.1, 3.8 |

Relays' and subscribers' memory still rose by 2 to 3 MB in the last quarter. Over 20 refreshes, [only a subscriber's code cache
grew steadily](heap.md). `bin/rig fleet --scenario soak` is a shorter run of the same kind.

## Peers

Separate, but without TLS: 300 readers on nine machines, six 4-core servers, and 10,000 rows. The three systems ran in turn on the same machines, and every
reader ended with the right table. Tidemark is commit eec1846, with no pause between waves, and the peers are tuned; [the journal](peers.md) has the commands and settings.

| Worst second for 99%, ms, three runs | Tidemark | Kafka | Valkey |
|---|---|---|---|
| Healthy | 46, 50, 50 | 42, 37, 47 | 20, 30, 24 |
| 10% refresh, a relay killed and another frozen | 131, 156, 112 | 417, 453, 466 | 147, 160, 146 |
| Every row rewritten, the same faults | 76, 102, 91 | 348, 378, 650 | 158, 160, 158 |
| 10% refresh, leader killed | 415, 445, 541 | 1,049, 973, 1,339 | 2,685, 2,929, 2,623 |
| 10% refresh, leader frozen | 414, 374, 443 | 401, 404, 431 | 3,230, 3,714, 3,680 |

The aim is twice the freshness of any peer. By the medians it is **met only with the leader killed**, at 2.4 times Kafka's. Through the relay faults Tidemark is 1.1
and 1.7 times as fresh as Valkey, and 3.5 and 4.2 times as fresh as Kafka. With the leader frozen it is level with Kafka, and **when nothing fails it is last**.
For 100% of readers through the relay faults, Tidemark took 99 to 189 ms, Kafka 379 to 652 and Valkey 147 to 161.

| Those on healthy paths, for 99% and 100%, ms, one run | Tidemark | Kafka | Valkey |
|---|---|---|---|
| Two of the three relays killed at once | 115, 116 | 443, 444 | 51, 52 |
| Each relay restarted in turn with an empty disk | 88, 91 | 417, 427 | 53, 53 |
| A deploy with disks kept | 134, 148 | 63, 79 | 89, 153 |
| A deploy with empty disks | 133, 148 | 70, 71 | 196, 198 |
| 100 return with offsets that the servers have dropped | 64, 91 | 80, 80 | 205, 206 |
| A zone of 100 cut off for a minute | 66, 66 | 314, 315 | 55, 58 |
| The other zones as it returns | 84, 91 | 3,955, 4,032 | 30, 30 |
| 12 readers at 20,000 changes/s | 65, 65 | 40, 40 | 21, 21 |
| A 10 s burst of 100,000/s | 125, 125 | 126, 126 | 76, 76 |

Only Tidemark syncs a change before anyone sees it: as set up here, Kafka can lose acknowledged writes in a power cut, and Valkey in a failover. The peers' refresh
sends the tags that differ, 250 rows a second, with no atomic switch, canaries or rollback. Kafka's followers stand in for relays, and its brokers were short of cores in
the faults. Its readers are threads, which flatters its deploys.

With all 300 subscribers [crowded on 23 cores](scheduling.md#at-300-on-one-machine), Tidemark **misses 250 ms** in four of six refreshes with relay faults, at up to 575 ms. On 26 cores,
[Valkey took 209 to 243](peers.md#on-one-machine).

The Redis port of 0.1.0, from `benchmarks/redis-port.sh`: thousands of commands a second and p99.9 in ms, the median of three.

| | Tidemark | Valkey, 4 threads | Valkey, 1 thread |
|---|---|---|---|
| `HGET` | 275, 0.75 | 246, 0.85 | 82, 1.51 |
| `HGET`, pipelined | 2,293, 1.03 | 688, 1.82 | 565, 3.70 |
| `HGETALL` | 157, 0.73 | 96, 0.99 | 54, 2.39 |

## The swarm

`bin/rig swarm [--libtorrent]`: 446 MB to 50 subscribers at 200 Mbit/s, a wire bound of 17.85 s. One machine, two runs.

| | All loaded | Copies from the origins |
|---|---|---|
| Tidemark | 20.3, 20.3 s | 1.00 |
| Tidemark, with 5% slow and 10% dying peers | 20.8, 20.4 s | 1.00 |
| libtorrent | 22.8, 21.1 s | 9.8, 8.9 |

## Simulated

The production stream and swarm on simulated links, with two levels of relays from 5,000 subscribers, one seed each. Two
parameters were fitted to [the real 1,001](#1001-subscribers-with-1-gb-each) at b79c140:

| Parameter | Fitted to | Real | Simulated |
|---|---|---|---|
| `bin/rig sim-tree --hop-jitter 6ms`, a random wait for each message | Steady, from saved to 99% | 33 ms | 31 ms |
| `bin/rig swarm-sim --zones 3 --subscriber-mbit 88`, what the processors allowed | A rewrite of 1 GB, to 99% | 45.6 s | 45.8 s |

Unfitted, it gives the origins' copies as 1.05 a zone, against 1.00 to 1.06. It does not model saturated cores: it puts the relay faults at 60 ms,
where the second in which they really struck took about 85 to 120 from saved.

| Subscribers | Saved to received, 99% and 100% | A relay killed and another frozen | Status into the busiest origin | 42 MB (`--chunks 128`), 99% | Introductions and other messages, each |
|---|---|---|---|---|---|
| 1,000 | 31, 33 ms | 60, 64 ms | 37 KB/s | 4.84 s | 89 KB |
| 5,000 | 37, 40 ms | 58, 74 ms | 192 KB/s | 4.85 s | 98 KB |
| 20,000 | 37, 42 ms | 39, 68 ms | 785 KB/s | 4.90 s | 108 KB |

Add 11 to 14 ms for the commit. At 20,000, two relays' children are about 1% of the fleet, so read the time to 100%.
