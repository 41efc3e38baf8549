# The benchmarks of releases 0.2.0 and 0.3.0

These are set against the targets of their time. [The manual](../docs/benchmarks.md) has the current figures, and describes the workload and freshness.
Unless a section names another release, the figures are from 0.2.0. Releases that are compared ran alternately on the same machines. A cell gives every run, or their range.

| Setting | Hardware |
|---|---|
| **Idle** | One 32-core AMD EPYC virtual machine with nothing else on it. 16 subscribers, so each has a free core. TLS, 300,000 rows |
| **Separate** | Virtual machines in three zones, about 4 ms apart, with TLS. Traffic crosses tunnels that use their cores, and the hypervisor took up to 55% of a machine's CPU time. Unless stated, links are uncapped, origins have 4 cores and relays 2, and 300 subscribers with 300,000 rows share 20 machines of 8 cores, so they **lack a core each** |

## Freshness and cost

| What | Target | Idle | Idle, 0.1 | Separate | Separate, 0.1 | |
|---|---|---|---|---|---|---|
| A refresh with a relay killed and another frozen, ms | 60 | 49, 49, 55 | 64, 59, 59 | 130, 129, 155 | 238, 165, 231 | Met when idle. **Missed** |
| The same, for 100% | 250 | As above | As above | 189, 143, 183 | 241, 170, 245 | Met |
| The leader killed, ms | 150 | 136, 141, 147 | 294, 286, 318 | 262, 185, 174 | 470, 506, 564 | Met when idle. **Missed** |
| Healthy, ms | 25 | 34, 37, 39 | 34, 34, 36 | 61, 58, 48 | 82, 71, 73 | **Missed** |
| Its median second, ms | 12 | 31 | 32 | 51, 48, 42 | 56, 50, 45 | **Missed** |
| A subscriber, % of a core, with the rig's reads | 3 | 7.3 to 7.7 | 6.7 to 7.1 | 8.8 to 9.1 | 7.1 to 7.4 | **Missed, and worse** |
| A relay, % of a core | | 10 to 12 | 7 to 8 | 17 to 20 | 16 to 18 | **Worse** |
| An origin, mean of three, % of a core | Leader 25, follower 15 | 33 to 36 | 54 to 71 | 36 to 43 | 57 to 74 | **Missed** |
| A subscriber's whole process, MB | | 458 | 731 | 449 | 717 | |
| A 10% refresh, from accepted to served, s | | 3.6 to 4.4 | 3.8 to 4.5 | 8.3 to 10.4 | 8.2 to 11.8 | |
| One `Writer` without TLS, thousands of changes/s | 400 | 608, 561, 546 | 684, 648, 668 | | | Met, but **worse** |

- Relay faults caused no snapshot load. On separate machines the leader was lost during a second refresh, with one relay left for all 300. In the second run it was frozen, not killed.
  The first run was stopped before its last comparison of whole tables.
- On separate machines, the commit took 65 to 121 ms of the worst second with relay faults, as origins stage the new version. Finding a dead leader takes 100 ms of silence.
- Subscribers get a frame every 20 ms, which rules out the healthy target. [Each further 50 frames a second cost 1.5% of a core](subscriber-cpu.md). A warmed-up subscriber takes about 5% of a core, and the rest is the JIT compilers and the rig.
- On another host the `Writer` saved only 276,000 to 347,000 with TLS.
- The first build that passed every check took 144 to 233 ms through relay faults when idle, and 647 to 729 with the leader killed. Run alternately with it, 0.2.0 took 48 to 56 ms and 134 to 153 ms.

```sh
bin/rig fleet --subscribers 16 --rows 300000 --tls --full-jvms --zones 3 --script \
  build,publish,warm-up:15s,steady:15s,build:10,publish+kill-relay+freeze-relay,heal+wait:5s,kill-leader+wait:4s
FAULTS="r1:kill:2:1 r2:freeze:2:1 leader:kill:3:3" benchmarks/machine.sh driver --subscribers 300 --script \
  build,publish,warm-up:20s,steady:20s,build:10,publish+wait:8s,build:10,publish+wait:10s   # and each other role
bin/rig writes --rows 200000
```

## 0.3.0 beside 0.2.0

These figures are from the first command above on the idle machine, with three alternating runs of each release. Every run passed every check.

| What | 0.3.0 | 0.2.0 |
|---|---|---|
| A refresh with a relay killed and another frozen, ms | 52, 53, 52 | 54, 46, 45 |
| The leader killed, ms | 148, 144, 154 | 148, 131, 144 |
| The median second, ms | 34, 32, 32 | 32, 32, 32 |
| `publish` with a tenth of the rows changed, s | 5.7, 5.2, 5.3 | 5.7, 4.8, 5.2 |
| That refresh, from accepted to served, s | **6.7, 5.9, 6.6** | 3.8, 3.5, 3.7 |
| A subscriber, % of a core | **10.2, 9.5, 9.6** | 7.5, 6.9, 7.0 |
| A relay, % of a core | 12.2, 10.4, 11.5 | 12.3, 10.3, 10.9 |
| An origin, % of a core | 40, 32, 36 | 34, 30, 32 |
| One `Writer`, thousands of changes/s, by `bin/rig writes --rows 200000` against `tidemark local up` | 246, 292, 291 | 256, 303, 310 |
| Finding a row and matching 20 tags, millions/s, by `bin/rig reads lookups --rows 1000000 --reads match --store tidemark` | **1.42, 1.50, 1.45** | 1.77, 1.87, 1.79 |
| The same with Zipf keys | **1.73, 1.57, 1.58** | 2.69, 2.40, 2.60 |
| That table's memory, MB | 333 | 323 |

A read checks its row against a checksum. A refresh hashes the rows that it keeps, which takes longer with a larger table. It has not been timed at 10 GB.

## Beside Kafka and Valkey

These runs used separate machines without TLS, with 10,000 rows and 300 readers on nine machines. Each reader had a quarter of a core. The target is half the time of the better of Kafka and Valkey.

| Freshness, ms | Tidemark | Kafka | Valkey | |
|---|---|---|---|---|
| A refresh with a relay killed and another frozen | 272, 349, 284 | 505, 563, 426 | 131, 158, 137 | **Missed** |
| Two of three relays killed | 92, 100, 101 | 423, 411, 438 | 47, 54, 57 | **Missed** |
| A refresh with the leader killed | 310, 256, 236 | 980, 1,021, 932 | 2,589, 2,469, 2,353 | Met |
| Healthy | 48, 48, 55 | 58, 101, 44 | 22, 45, 25 | **Missed** |

Only Tidemark syncs a change to disk before it is shown, and switches to a whole new table. On readers this crowded, a refresh delays changes about twice as much as it did in 0.1.
[Beside Kafka and Valkey](peers.md) has the command and settings.

## Large fleets

Separate, one run each. Every check passed, including a comparison of each subscriber's whole table.

| | 5,000 subscribers | 1,008 subscribers | Target |
|---|---|---|---|
| Table; subscribers to a machine of 8 cores | 100,000 rows; 40, with `conf/jvm/crowded` | A million rows; 12 | |
| Relays | 50, in two levels | 10 | |
| Faults | In the rewrite: an upper relay killed, another frozen, a leaf killed, the leader's disk hung | In each refresh: a relay killed and another frozen | |
| Healthy, ms | 129 at home; 268 in the far region | 96 | |
| A 10% refresh, ms | 728 | 193, and 313 for 100% | 100 and 250 at 1,000: **missed** |
| A rewrite, ms | 3,141, with the median machine 95% busy | 260, and 544 for 100% | The same: **missed** |
| Until all serve a first table; a 10% refresh; a rewrite, s | 59; 20; 95 | 57; 14; 61 | |
| An origin; a relay, % of a core | 49; 25 | 41; 21 | |
| Copies of a rewrite that left the origins | 4.3, for three zones and a region | 3.0, for three zones | 1.2 for each: met |

Of the 5,000, 800 are in a region 100 ms away that loses 0.1% of packets. Their median second was 154 ms, against a target of 150, and their rewrite took no longer than at home.
Both runs use `benchmarks/machine.sh` with the script `build,publish,steady:15s,build:10,publish,rewrite:100,publish`, short pauses, and `--wave-interval 0s`.

## A table of 10 GB

Separate, one run, on the reference network: 200 Mbit/s to each of 20 subscribers with 3 cores, and 1 Gbit/s to relays and to origins with 8 cores. Times run from the start of `publish` until all serve.

| What | Target | Measured | |
|---|---|---|---|
| A rewrite, with default waves | 300 s | 359 s, of which `publish` took 74 | **Missed** |
| A rewrite, in one wave | 160 s | 219 s | **Missed** |
| 10% changed, in one wave | 30 s | 94 s, of which `publish` took 73 | **Missed** |
| A download, over the wire bound | 1.25 x | 1.22 x at first; 1.38 x in a rewrite | **Missed** in a rewrite |
| The whole process at its peak | Subscriber 7 GB, origin 9 GB | 6.3 GB, 8.1 GB | Met |
| Freshness, in the worst second of four publishes | | 337 ms | |
| `backup`; `restore` | | 237 s; 82 s | |
| Needless changes of leader, in a run of an hour | None | 2, in a separate run with four publishes | **Missed** |

`publish` builds and copies a whole snapshot however little has changed, and later waves stage only after the canaries. [Another entry](five-thousand.md) has the causes.

## Sick origins

These runs used separate machines, with 40 subscribers and a million rows. Each fault was injected at each origin in turn for 7 s, during refreshes except for the full disk.
Nothing was lost, no read was wrong, and no lag was understated.

| Fault | Target | Freshness, the worst of three | |
|---|---|---|---|
| A disk held to 20 operations a second | 250 ms | 109 ms | Met |
| A hung disk | 250 ms | 96 ms | Met |
| A full disk | 250 ms | 69 ms | Met |
| 5% packet loss | 250 ms | 110 ms | Met |
| A link of 2 Mbit/s, the worst of nine, with 18 subscribers | 250 ms | 457 ms | **Missed** |
| Power lost on all three | Writes 5 s after their start | 10.6 s | **Missed** |

After a power loss, the JVMs took 2 to 3 s to start, and the table 4 to 5 s to load and replay 190,000 changes.

## Rows

These runs used one machine, with a million rows unless stated.

| What | Target | Measured | |
|---|---|---|---|
| Memory as a share of the raw bytes, for the rig's rows | 0.30 | 0.294 at 10 million rows, and 0.318 at one million. Flat in bytes over a simulated day | Met at full size |
| The same for Hollow, at rest; in a rewrite | | 0.256; 0.71, against our 0.62 | Hollow is smaller at rest |
| Memory, three ordinary shapes | 0.5 at the median, 0.75 at worst | 0.35, 0.41, 0.65 | Met |
| Memory, two hostile shapes | 1.25 | 0.74, 0.87 | Met |
| A snapshot's transfer size, as a share of the raw bytes | 0.26 | 0.255 at 10 million rows | Met |
| Restart from disk on one core | 2 s a GB | 22 to 26 s at 10 GB; 7 to 9 s at 1 GB, most of it the JVM's start | **Missed** |
| Finding a row and matching 20 tags | 2 x each peer | 1.7 to 2.0 million a second. Over twice RocksDB, Sparkey and Hollow; a map of maps does 1.0 to 1.1, and sorted arrays 1.7 to 1.9 | **Missed** against the maps |
| Time to read a whole row as text, as a multiple of 0.1's | 1.8 x | Java 2.1 to 3.4; Redis 1.5 to 1.8; HTTP 1.1 to 1.3 | **Missed** in Java |
| A small change to a 4 MB row | 20 us | 13 to 16 us on a busy machine. An idle core took 28 to 102 before the last change | Unconfirmed |
| Reads across a switch: p99.9; the longest | No worse than 0.1 | 48 to 64 us against 54 to 73; 152 to 372 against 140 to 201 | The longest is **worse** |
| A million erased keys, at 200,000 rows | A tenth more | A publish takes 1 to 3% longer, and a change no longer. An origin's processor: 5 to 7% more, and 36% straight after the erasures | Met in time |

Other entries have the commands for [rows](compact-rows.md) and [erasure](erasure.md).

## The stream at its limits

These runs used one machine.

| What | Target | Measured | |
|---|---|---|---|
| Bytes to a child | 100 KB/s | About 90 KB/s, to children that keep no table | Met |
| 20,000 changes/s; 100,000 for 10 s | 250 ms | 37 ms; 73 ms, idle. On seven cores the burst took 12.7 s | Met when idle |
| Deploys, relays restarted and a cut zone's return | 250 ms | 183 ms, on seven cores | Met |

These are single runs; [another entry](relay-cost.md) has their commands. The return of subscribers whose offsets were dropped, and a far region cut off
for ten minutes, were not timed on 0.2.0.
