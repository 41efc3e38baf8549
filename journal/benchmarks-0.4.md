# Benchmarks of release 0.4.0

These are the figures of release 0.4.0. Most come from `bin/rig`, which checks every answer as it measures. Unless stated, the workload is 2,000 changes/s
of about 100 bytes on Zipf keys, against rows of about 1 KB. **Freshness** is the time from when a change was due to be sent until 99% of
subscribers show it, in the worst second. A *rewrite* is a refresh that changes every row. A cell gives every run, or their range.

*One machine* is a virtual machine with 32 AMD EPYC cores, which is otherwise idle unless it is called busy. *Separate machines* are virtual too, and their traffic crosses tunnels that use their cores.

Failing disks and links at the origins, deploys, large backups, rows' memory and reads beside Java's stores, and the peers on separate machines have not been measured again since [0.2.0](benchmarks-0.2.md).
Timings has each command and endpoint.

## Beside 0.3.0, Valkey and Kafka

One machine ran the four in turn, three times, with 16 subscribers and 30,000 rows. Every run passed every check.
Only Tidemark uses TLS here, syncs a change to disk before it is shown, and switches to a whole new table. Valkey's writer sends every 1 ms, and Kafka's every 10.

| What | Target | 0.4.0 | 0.3.0 | Valkey 9.1 | Kafka 4.4 | |
|---|---|---|---|---|---|---|
| Healthy, ms | | 33, 35, 35 | 37, 36, 37 | 19, 5, 4 | 29, 30, 23 | **Behind both peers** |
| A quiet table with 20 changes/s, ms | 12 | 14.7, 9.4, 8.6 at random times | 10.6, 11.4, 10.2 evenly spaced | | | **Missed** in one run |
| A refresh with a relay killed and another frozen, ms | Half of Valkey's | 54, 50, 49 | 52, 47, 44 | 92, 100, 98 | 307, 318, 315 | **Just missed, and worse** than 0.3.0 |
| The leader killed, ms | 70 | 64.8, 69.5, 56.0 | 156, 144, 147 | 1,400, 1,804, 1,834 | 721, 579, 808 | Met |
| That refresh of 10%, from accepted to served, s | | 2.9, 2.5, 2.4 | 2.5, 3.0, 2.6 | | | |
| A subscriber that is half a minute old, % of a core | | 10.2, 9.9, 9.6 | 9.7, 9.5, 8.9 | | | **Worse** |
| A relay, % of a core | | 12.8, 12.1, 11.6 | 16.7, 12.0, 9.9 | | | |
| An origin, mean of three, % of a core | Leader 25, follower 18 | 38, 40, 35 | 63, 50, 44 | | | **Missed** |
| One `Writer` without TLS, thousands of changes/s | 400 | 430, 378 in two runs | 415, 477, 484 | | | **Missed** in one run, and **worse** |

The first runs of 0.3.0 and Valkey met a busy host, and that one of Valkey had no warm-up. Kafka's third script ran late, so its leader was killed just as its relays returned.
[The journal](peers.md) has the peers' settings.

A busy table gets a frame every 20 ms, which puts its floor at about 24 ms. [The journal](batching.md#where-the-milliseconds-go) accounts for the rest.
Subscribers have the flags of `conf/jvm/subscriber`. Without its limits on the compiler, a young one takes 2 points more. These figures are from earlier runs, with earlier builds:

- With changes at random times, a quiet table took 33, 33 and 32 ms on 0.3.0, whose rig sends each change up to 1 ms late. On 0.4.0, just after a refresh and relay faults, it took 21 ms in one run: **missed**.
- With `--frame-interval 10ms`, one run took 29 ms when healthy and 46 in the refresh, for 13.4% of a subscriber's core.
- At ten minutes of age a subscriber takes 5.0 to 5.6% of a core [on a busy machine](subscriber-cpu.md#seventh-look-a-young-process), against a target of 3%: **missed**.

```sh
F=publish+kill-relay+freeze-relay Q=quiet:20:1s,quiet:20:8s,quiet:20:1s   # 0.3.0 has burst in place of quiet
bin/rig fleet --subscribers 16 --rows 30000 --tls --full-jvms --zones 3 --fleet-work /dev/shm/fleet --script \
  build,publish,warm-up:10s,steady:5s,$Q,build:10+wait:1s,$F+wait:3s,heal+wait:3s,kill-leader+wait:2s
peer() { bin/rig peers $1 "${@:3}" --readers 16 --rows 30000 --out /tmp/$1-run --work /dev/shm/$1 --script \
  warm-up:10s,steady:5s,build:10+wait:2s,$F+wait:7s,heal+wait:$2,kill-leader+wait:3s; }
peer valkey 5s --tick 1ms
peer kafka 9s --tick 10ms --timeout 250ms
bin/tidemark local up --dir /tmp/writes --port-base 7400 && bin/rig writes --rows 200000 --origin http://127.0.0.1:7402
```

## A hundred subscribers on one machine

These share the 32 cores with the servers, and have 10,000 rows and no TLS. They ran three times, in turn with [the baseline](baseline.md), which is the first build that passed every check.

| What | 0.4.0 | The baseline |
|---|---|---|
| Healthy, ms | 36, 43, 32 | 69, 50, 66 |
| A refresh with a relay killed and another frozen, ms | 124, 131, 155 | 202, 144, 194 |
| The leader killed, ms | 94, 76, 87 | 744, 697, 907 |
| The first table, from accepted to served, s | **6.5, 6.0, 6.2: worse** | 4.7, 3.5, 3.6 |

With 100 readers, Valkey took 117 ms through such a refresh in one earlier run. The target of half that is **missed.** Release 0.1 was quicker here too, at 61 to 100 ms on another day.

```sh
bin/rig fleet --subscribers 100 --rows 10000 --stagger 30ms --script \
  build,publish,warm-up:15s,steady:8s,build:10,$F,steady:3s,heal+wait:5s,kill-leader+wait:4s
```

## Large fleets

Release 0.4.0 ran `bin/rig harder` twice with 1,000 hosts, ten tables and 20,000 changes/s, in three regions 70 ms apart.
Each host had about a core, on 120 virtual machines whose speed varies twofold or more. Five origins had 8 cores and relays 4, each with 1 Gbit/s.
**The tables were scaled down** to 100,000 rows for the largest, from a goal of 400 GB in all on 5,000 hosts. Waves were 5 s apart.

| Time to 99% of a region's running hosts, in the worst second | Target | 6 relays a region | 5 relays, and an earlier build |
|---|---|---|---|
| A quiet table, while another is rewritten, a relay dies and 200 hosts start cold: the leader's region | 320 ms | 195 ms | 224 ms |
| The same in the far region that lost the relay | 355 ms | 252 ms | **894 ms: missed** |
| The same in the other far region | 355 ms | 226 ms | 285 ms |
| Any table, with every relay killed | 5 s | 1.4 s | 2.7 s |
| Any table, with the leader's region killed | 2 s | 1.0 s | 1.3 s |

With six relays every check passed, on 2.2 million reads and 10,000 whole tables, and neither outage caused a reload of the large table. In calm periods a host took 31% of a core, a relay 78% and an origin 156%.
With five, the four that were left filled their links. That run ended early, as cold hosts on slow machines had not caught up, so only its reads were checked.

Larger fleets were simulated, with one table, three origins and no limit on processors. Times run from saved to 99%.

| Hosts | Changes/s | Relays killed and frozen | Every relay killed (target 5 s) |
|---|---|---|---|
| 5,000 | 2,000 | | 870 ms |
| 20,000 | 2,000 | 24 ms | Not shown |
| 3,000 | 20,000 | | **Missed:** 70% are current after 14 s |
| 5,000 | 20,000 | 38 ms | |

[The journal](harder-target.md#a-thousand-hosts) has the commands, and what gives way first at full size.

## A table of 10 GB

This is one run of 0.4.0 on separate machines, with 200 Mbit/s to each of 100 subscribers with 3 cores, and 1 Gbit/s to three relays and to three origins with 8 cores.
Times run from the start of `publish`, with whole files, until all serve. Every check passed.

| What | Target | Measured | |
|---|---|---|---|
| The first table | | 181 s | |
| A rewrite, in one wave | 150 s | 238 s, of which `publish` took 78 | **Missed** |
| A second rewrite, with default waves | 260 s | Stalled at the hosts' memory caps. At 1 GB, a host still [waits there until its checkpoint is written](hundred-hosts.md#the-same-story-at-1-gb) | **Missed** |
| 10% changed, in one wave | 25 s | 43 s, of which `publish` took 30 | **Missed** |
| 1% changed, in one wave | 15 s | 28 s, of which `publish` took 23 | **Missed** |
| A rewrite from accepted to served, as a multiple of the link's minimum | 1.25 x | 1.55 x | **Missed** |
| Copies that left the origins | One for each zone | 3.0, for three zones | Met |
| Freshness, in the worst second of five publishes; the median second | | 416 ms; 67 ms | |
| Needless changes of leader, in 22 minutes | None | 3 | **Missed** |

A subscriber took 3.4 GB at rest and about 6.5 GB with two versions. An origin took 4.2 GB at rest and 8.8 GB at its peak.
[The journal](hundred-hosts.md) has the command and each stage's time.

## Small builds

One machine of 32 cores runs three origins, a relay and the subscribers, under 2,000 increments a second. The table gives seconds from the command's start until all serve the version, in one wave.
A changed row gains one tag. **Each figure of this release is one run.** The 10 GB runs have two subscribers on the reference network, which is 200 Mbit/s to each and 1 Gbit/s to the other nodes.
The first 1 GB run has one subscriber, no caps and 20 cores of a busy host. The three runs of 0.3.0 were made earlier, on all 32. The 1 GB of `events` has four subscribers, no caps and all 32.

| What | 1 GB, 0.3.0 | 1 GB | 1 GB of `events` | 10 GB | 10 GB of `events` | Target at 10 GB | |
|---|---|---|---|---|---|---|---|
| 1% changed, from those rows alone | | Not run | 3.2 | 6.6 | 6.2 | 5 | **Missed** |
| 1% changed, from a whole file | Not run | 5.6 | 4.3 | 11.0, on an earlier build | 10.8 | 15 | Met |
| 10% changed, from a whole file | 11.3, 9.5, 9.5 | 6.0 | 5.3 | 18.3 | 23.6 | 25 | Met |
| Its rollback | 4.6, 4.5, 4.3 | 1.3 | 1.5 | 1.9 | 2.8 | 2 | **Missed** with `events` |
| A rewrite | Not run | Not run | 23.9 | 142 | Not run | 150 | Met |
| All origins restarted, until an increment is saved; links uncapped | 4.5, 4.1, 4.1 | 6.4 | 6.6 | 10.7 | 21.8 | 8 | **Missed, and worse** at 1 GB |

Twenty changes a second were timed until a subscriber showed them. In a refresh the slowest is to take at most 1.5 times what it does at rest. That is **missed:**

| The slowest change, ms | At rest | 1% from its rows | 1% from a file | 10% | Rollback | Rewrite |
|---|---|---|---|---|---|---|
| 1 GB of `events` | 25 | 31 | 31 | 30 | 30 | **66** |
| 10 GB of `events` | 27 | **44** | 35 | **46** | 26 | Not run |
| 10 GB, on an earlier build, with reads across the capped link | 25 | **40** | Not run | **60** | 27 | **120** |

Hollow ran beside the first 1 GB run, on the same rows and the other 12 cores. It is one warm process, which checks, replicates and syncs nothing. The aim was half its time.

| Seconds | Tidemark | Hollow's producer + consumer, with tags as lists | With tags as one field, in four times the memory | |
|---|---|---|---|---|
| 1% changed | 5.6 | 7.9 + 0.4 | 4.3 + 1.9 | **Missed** |
| 10% changed | 6.0 | 8.2 + 0.8 | 4.5 + 1.5 | **Missed** |

- At 10 GB the origins sent 4.5 MB for 1%, 46 MB for 10% and 7.8 GB for the rewrite.
- A 10% build of 100 million small rows committed after 39 s on one origin, with no subscriber and no allocation stall. The target is 60 s until all serve it.
- Under 75,000 changes a second, a subscriber with 500,000 rows switched 2.1 s after a 10% build's commit.

```sh
benchmarks/refresh.py --reference --subscribers 2 --fleet-work /dev/shm 10000000 SEGMENTS changed:1 files:10 rollback restart rewrite
benchmarks/refresh.py 1000000 EVENTS changed:1 files:1 files:10 rollback restart rewrite
bin/rig table rows --rows 1000000 && bin/rig reads hollow-refresh rows   # and with --opaque
```

The journal has the causes of the misses, for [the times](refresh-at-ten-gigabytes.md) and for [the changes](changes-in-a-refresh.md).

## Lost leaders and high rates

One machine of 32 cores, with three origins and TLS, in turn with 0.3.0. JVMs were about a minute old. The first fleet and Kafka's shared the machine with a third.

| What | Target | Now | 0.3.0 | |
|---|---|---|---|---|
| The leader killed in a refresh with relay faults, 16 subscribers, ms | 70 | 62, 82, 72 | 143, 149, 141 | **Missed** in two runs |
| The leader frozen, 3 subscribers, ms | 100 | 119, 116, 118 | 138, 135, 135 | **Missed** |
| The longest write while all three origins are replaced, one run without TLS, ms | 250 | 60 | | Met |
| The leader killed behind Kafka, ms | | 130, 128, 368 | 246, 207, 306 | |
| An origin of the first fleet, mean of three, % of a core | Leader 25, follower 18 | 51, 40, 43 | 52, 46, 52 | **Missed** |
| The same behind Kafka | | 49, 53, 54 | 53, 40, 46 | **Worse** |
| 200,000 changes/s for ten minutes, 4 subscribers, one run, ms | 250 | 320; 64 in the median second | Not run | **Missed** in 2 seconds of 600 |
| The same for 20 s, in the runs before and after it | | 157, 130; 84 and 82 in the median second | 311, 126; 103 and 61 | |
| The leader and a relay killed at 100,000 changes/s, ms | 1,000 | 77, 83; 96 with two subscribers that were restarted in turn, and caught up | Not run | Met |

A frozen leader cannot be told from one that stalls until [80 ms have passed](notice-of-death.md), and the election, a commit and the way to the hosts bring that to about 110.
In the worst second of the ten minutes, the hypervisor took up to 39% of the cores' time. All 121 million changes were checked.
A cold fleet's jump from 2,000 to 100,000 changes/s took 250, 203 and 362 ms.

```sh
fleet() { bin/rig fleet --tls --fleet-work /dev/shm "$@"; }
fleet --subscribers 16 --kill-relay --freeze-relay --kill-leader
fleet --subscribers 3 --rows 20000 --script build,publish,warm-up:24s,freeze-leader+wait:1s
fleet --subscribers 3 --rows 20000 --kafka --script build,publish,warm-up:15s,steady:8s,kill-leader+wait:2s
fleet --subscribers 4 --full-jvms --script \
  build,publish,burst:100000:8s,burst:200000:20s,burst:100000:3s,kill-leader+kill-relay+burst:100000:4s
fleet --subscribers 4 --full-jvms --script build,publish,burst:100000:8s,burst:200000:600s  # 14 GB of disk, 26 of memory
benchmarks/members.sh
```

## A host

Ten million rows of 1 KB unless stated, in three runs on 32 cores, with the measurements side by side on separate cores. A read finds a uniform key and matches 20 tags; rates are millions a second.
The commands are `benchmarks/attached.sh`, `benchmarks/agent.py`, `bin/rig reads lookups --reads match,batch` and `bin/rig reads day`.

| What | Target | Measured | |
|---|---|---|---|
| From attaching to the first read: C; a running JVM | 5 ms; 100 ms | 0.1; 45 to 48 | Met |
| A further reader's page tables and heap: C; Java | 1 MB | 0.25; 0.31 | Met |
| A killed agent's successor, from its start until current | 3 s | 1.8 to 2.9 | Met |
| After a reboot on four cores, with 4.3 million changes to replay and its files in the page cache | 20 s | 19.8, 20.2, 27.1, of which 9 to 14 load the checkpoint. Up to a quarter more log can be due | **Missed** |
| Checkpoints at 2,000 changes a second | 100 GB a day | 92 by their rule, and 6 of log, without refreshes | Calculated |
| A late restart over one straight after a checkpoint, at 2 million rows | 2 x | 1.4, 1.4, 1.8 | Met |
| C over LMDB, in one run on a busy machine | 3 x | 3.3: 0.95 against 0.28. An earlier build had 2.8 to 3.0 on a quiet one | Not confirmed |
| The same in batches of 16 | 10 x | 11.9 | Not confirmed |
| Java over 0.3.0; in batches | 1.3 x; 3 x | 1.06, 1.12, 1.30; 2.1 to 2.3. The rates are 1.3 to 1.5, and 2.4 to 2.8 | **Missed** |
| Go, in the same run; in batches | | 0.31; 0.87 | |
| Python, in two runs of an earlier build | | 0.06 to 0.07 | |
| A million rows of scores, each with a deadline, over the same without; in batches | 0.95 | 0.83 to 0.96; 0.76 to 0.92. They take 1.9 times the memory | **Missed** |
| Rows of 40 bytes over 0.3.0: memory; the rate of reads; in batches | | 0.48; 1.03 to 1.13; 1.6 to 1.8 | |
| A change to a million such rows | | 1.57 to 1.91 us, against 0.3.0's 1.56 to 1.85 | |

## Several tables

`bin/rig tables neighbours --duration 12s` runs three origins, three relays and one host on 32 cores of an AMD EPYC, with one disk and no cap on links.
A quiet table takes 50 changes a second, each timed from its scheduled send until the host shows it. The host also holds a busy table of a million rows. Each cell has three runs.

| The busy table takes | Median, ms | 99%, ms | Worst, ms (target 100) |
|---|---|---|---|
| 2 MB/s, as the first writes of a new cluster | 5, 12, 4 | 63, 49, 40 | **177, 163, 155: missed** |
| 31 MB/s of imports | 19, 11, 15 | 72, 47, 49 | **104**, 64, 80 |
| Writes of 100,000 changes from 12 writers, saving 37 to 40 MB/s | 16, 19, 16 | **133**, 43, 44 | **213**, 64, 61 |
| A rewrite | 4, 4, 5 | 15, 17, 19 | 23, 24, 40 |

`bin/rig tables idle` measures what a hundred idle tables add. The targets, 5% of a core at an origin and 1% at a host, are **missed**. [On a busy machine](tables.md#idle-tables)
they add about 2% to a host, and up to 5% more while its compiler is at work. An origin misses about three times over. There is no figure for this build from a quiet machine.

## Slices

`benchmarks/slices.py --fleet-work /dev/shm 200000000` serves 200 million small rows from four hosts of a quarter each, with three origins and a relay, on 32 cores of an AMD EPYC.
The table takes 2,000 changes a second. A quiet table beside it takes 20, each timed from its scheduled send until all four hosts show it.
The origins share one disk. This is one run, and 0.3.0 has no slices to compare with. Every row was right, and on exactly one host.

| Step | Time | The quiet table's median | Its worst (target 100 ms) |
|---|---|---|---|
| The first publish | 179 s | 17 ms | 94 ms |
| A refresh of 1%, with `--changed-only` | 7.6 s | 15 ms | 40 ms |
| Reading every row | 98 s | 11 ms | 37 ms |

Another run **missed:** 10 of 3,958 changes took over 100 ms, and one 154. Its relay had a smaller heap, and the machine's own host was busy.

Each host's 50 million rows took 2.10 GB of memory, 935 MB of disk and 926 MB of the 3,703 MB download. The whole run needs 40 GB of memory and 34 GB of disk.

## Expiry

`benchmarks/expiry.py 1000000 80` lets ten million tags expire in one second, on the same machine. Each period lasts 20 s, and each cell has three runs.

| | Before | From the deadline | The next period, still sweeping |
|---|---|---|---|
| The stream to a host, B/s (target: under 1,000 more) | 3,126, 3,165, 3,186 | 3,238, 3,305, 3,288 | 3,269, 3,308, 3,291 |
| Freshness, median, ms | 8, 8, 9 | 8, 8, 10 | 7, 8, 8 |
| Freshness, worst, ms | 16, 20, 22 | **40, 47, 58** | 19, 20, 26 |
| An HTTP read of 16 rows, median, ms | 0.68, 0.77, 0.95 | 0.74, 0.85, 1.03 | 0.72, 0.87, 0.91 |
| The same, 99%, ms | 2.0, 2.2, 2.9 | **3.1, 3.2, 3.3** | 2.3, 2.6, 2.8 |

Freshness and reads were not to move at all. That is **missed** in the period of the deadline.

## A relay at its limit

A relay's core is to serve 2,000 children within 250 ms, and stand by for others. That is **missed.** In one run on one machine, three cold relays took 157 ms at the median and 351 at the worst, each on about 0.75 of a core.
If all children arrive at once, they are within 250 ms after 31 s. [The journal](relay-cost.md) has the command.

## Slow cases

These miss a speed target or waste time. They break no promise.

| What happens | To avoid it | Shown by |
|---|---|---|
| Subscribers can crowd from relay to relay when the stream needs over 60% of the relays' links. Changes then took up to 0.9 s | Add relays | `bin/rig harder` with 1,000 hosts and 15 relays of 1 Gbit/s |
| With origins 200 ms apart and short of cores, the other regions can take 2.3 s to be current after losing the leader's, where 2 s is the aim. Followers wait up to 1 s for a leader that has lately stalled | Give origins cores of their own | The audit's `regions`, on four cores |
| `write` saves one piece at a time, so a million changes take 9 to 20 s where 0.1 took 5. `set-aside replay` takes 16 ms a record | Split a large load by key, and run the parts at once under different names | `bin/rig timings` |
| A writer that is far from the leader has one connection, so on a lossy path its writes can wait 2 to 5 s | Use `--preferred-leader` | Seen at 2,000 changes/s and 200 ms |
| A relay that passes on a table of 200 million rows can pause for 65 ms as its heap grows. Another table's changes then took up to 94 ms, close to the aim of 100 | Start relays with a larger `-Xms` | `benchmarks/slices.py` |
| In a refresh the slowest change takes about 20 ms longer than at rest, and in a rewrite up to 100 ms longer | Keep downloads below the link's speed with `--bulk-budget` | `benchmarks/refresh.py` |
| When ten million tags expire at once, the slowest change takes about 30 ms longer, and reads about a tenth longer | Spread the deadlines | `benchmarks/expiry.py` |
| With a broker frozen, the script of `bin/rig peers kafka` can fall a minute behind | Check how late it says each step began | Seen in one run of three |
| After a cut heals, a version can cross into a region twice | Nothing is lost | Seen now and then |
| Until the origins have enabled the feature `tables`, a write of megabytes over slow links can cost an election | Nothing is lost | |
| A subscriber that starts empty during a rollout can replay the log on both versions. At 20,000 changes/s with under a core, it was not ready for minutes | Give it a free core | `bin/rig harder`, as above |
