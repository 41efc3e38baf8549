# Beside Kafka and Valkey

The question was whether a team would get a fresher fleet from Kafka or from a tree of Valkey replicas.

With 300 readers on separate machines, **Tidemark is the freshest through a refresh with relay faults, and the stalest when nothing
fails.** By the medians, it is 1.1 and 1.7 times as fresh as Valkey through the two refreshes, and 3.5 and 4.2 times as fresh as Kafka. It recovers from
a killed leader 2.4 times as fast as a tightly tuned Kafka, and level with it from a frozen one. Sentinel takes 6 and 9 times as long.
When healthy, Valkey is twice as fresh, and Kafka 1.2 times. Nothing here says how the peers behave with a large table.

## Release 0.4.0

The summary above is of 0.1. [The page of 0.4.0](benchmarks-0.4.md#beside-030-valkey-and-kafka) has commit ddaf1035 beside both peers, with 16 readers on one machine. Kafka had the settings that were chosen below for one machine and 300 readers.
A shorter tick might suit 16 better, and was not tried. Two runs were flawed, and are reported with the others:

- Valkey's first began 10 s late on a busy host, which used up its warm-up. We had left it only 7 s to load.
- In Kafka's third, `heal` began 60 s late, so the leader was killed at once after it. We suspect that the rig's question of who leads went to the frozen broker.

Earlier builds ran once each with 100 hosts in three zones. They took 166 and 117 ms through the refresh with relay faults, and Valkey 117.

## Release 0.2.0

The rest of this entry is of 0.1. The same method was run on a99b801c, three times in turn, with a shorter script, uncapped links, and all machines about 4 ms apart.
Every reader ended with the right table. Hosts took up to 27% of a machine. Tidemark's first run began late, and had no warm-up.

| Worst second for 99% of 300 readers, ms | Tidemark | Kafka | Valkey |
|---|---|---|---|
| Healthy | 48, 48, 55 | 58, 101, 44 | 22, 45, 25 |
| 10% refresh, a relay killed and another frozen | **272, 349, 284** | 505, 563, 426 | 131, 158, 137 |
| As they return | 65, 71, 60 | 340, 295, 358 | 33, 32, 44 |
| Two of three relays killed | 92, 100, 101 | 423, 411, 438 | 47, 54, 57 |
| 10% refresh, leader killed | 310, 256, 236 | 980, 1,021, 932 | 2,589, 2,469, 2,353 |

**Through relay faults Valkey is now twice as fresh, where 0.1 had 112 to 156 ms** on another day's machines. The worst second comes 5 to 9 s into the refresh, and the commit takes under 40 ms of it.
A reader here has a quarter of a core and no optimising compiler, and the median one's threads waited 310 to 330 ms of that second for a core. The likely cause is that staging
[no longer rests on a busy machine](scheduling.md), and that compact rows cost more without that compiler. Neither was isolated. With a core each, the same step is quicker than in 0.1.

## Method

All three run one script on the same table of 10,000 rows, at 2,000 changes a second, open loop. A change counts
from when it was due. One report measures them, and compares every reader's final table with the rig's model.

The same 16 AMD EPYC virtual machines served each system in turn, in three zones 2 ms apart. Traffic crosses tunnels that use their cores.
Wall clocks differed by up to 133 ms, and were corrected to within 3 ms.

| Machines | Cores each | Tidemark | Kafka | Valkey |
|---|---|---|---|---|
| 3, capped at 1 Gbit/s | 4 | Origins | The leader, the controller, and one idle | The primary, two replicas that may succeed it, and 3 Sentinels |
| 3, capped at 1 Gbit/s | 4 | Relays | Followers | Relay replicas |
| 9, with 33 or 34 readers each | 8 | A JVM for each, under `conf/jvm/crowded` | A thread for each, in one JVM | A leaf replica for each, and a thread that listens |
| 1, in zone 1 | 6 | The driver | The producer, and snapshots | The writer |

Each machine ran this, 38 s before `--start`, with [its own `--here`](../docs/internals/testing.md#other-systems). The driver and Kafka's readers had
`RIG_JAVA_OPTS='-Xms3g -Xmx3g -XX:+AlwaysPreTouch'`.

```sh
R=publish+kill-relay+freeze-relay B=build:10+wait:3s
S=warm-up:20s,steady:10s,$B,$R+wait:14s,heal+wait:10s,rewrite:100+wait:3s,$R+wait:20s,heal+wait:22s
S=$S,$B,publish+kill-leader+wait:10s,heal+wait:15s,$B,publish+freeze-leader+wait:10s
bin/rig peers kafka --readers 300 --rows 10000 --script $S --pace 250 --tick 10ms --timeout 250ms --from-followers ...
bin/rig peers valkey --readers 300 --rows 10000 --script $S --pace 250 ...
bin/rig peers tidemark --readers 300 --rows 10000 --script $S ...
```

What still differs:

- Tidemark's readers have no optimising compiler, and also record sampled reads. Kafka's share one that does.
- Tidemark syncs each change to two disks before anyone sees it. Neither peer writes through to a disk. None of the three uses TLS here.
- Tidemark runs its defaults, with no pause between a rollout's waves. Each peer runs the best settings of [the trials](#choosing-the-settings).
- Tidemark's faults strike as its publish is accepted, and the peers' as their first rows go out.
- The peers' first leader is in the writer's zone. Tidemark's is wherever it was elected.

### Keeping the machines in step

| Option | Verdict |
|---|---|
| A driver that tells each machine when to strike | It could wait for the fleet between steps, but every machine would take orders over the network |
| A fault and a time on each server's command line, as `monitor` has | No heals, restarts or waves, and a different command on every machine |
| **Every machine plays the same script by the clock, and does its own part** | Chosen. No step can wait for the fleet, so each has a fixed length, and the driver says if one began late. None did by over 4 ms |

### The peers' refresh

Neither peer can swap in a table, so the writer sends the rebuild as ordinary changes. It takes a cut and rebuilds the same
rows as Tidemark's pipeline does. It rolls each changed row forward over the changes since the cut, and sends only the tags that
then differ. It sends 250 rows a second, and none while the peer is over 100 ms behind with its answers. We halved the pace of the runs on one machine
so that, by our estimate, a Valkey relay's 100 copies would fit its link; we tried no other here.

This is the cheapest refresh we could think of, and it gives up a good deal:

- There is no switch. Readers show a mix of two builds until the last row, and a writer that dies leaves them so.
- There are no canaries, and no rollback but another refresh.
- It is right only as one writer sees every change and holds the whole table in memory. With several writers, a row's
  edit could overwrite a newer change.
- Its time grows with the rows that differ. At this pace, rewriting 10 million rows would take 11 hours.

### Kafka 4.4.0

One partition with four replicas, each on a broker of its own. The controller is a fifth JVM that is never struck, which
spares Kafka an election that Tidemark has to hold. Each tick's changes are one record. Consumers belong to no group, and apply changes to
encoded rows with Tidemark's own row editor. **Kafka's followers stand in for relays:** each serves its zone's 100 consumers, which turn to the
leader when it fails. Writes then wait until the controller has fenced it.

A log of edits cannot be compacted, so a consumer with no table, or whose offset is gone, loads a snapshot. The writer takes one twice in each span of
retention, and serves it over HTTP on an uncapped link.

| Setting | Value |
|---|---|
| `acks`, `min.insync.replicas`, `enable.idempotence` | all, 2, true |
| `linger.ms`, `batch.size`, `fetch.min.bytes`, `compression.type` | 0, 1 MB, 1, zstd |
| `broker.session.timeout.ms`, `broker.heartbeat.interval.ms` | 250, 50 (defaults: 9,000 and 2,000) |
| `request.timeout.ms`, `socket.connection.setup.timeout.ms` and its maximum, `replica.socket.timeout.ms` | 250 |
| `fetch.max.wait.ms`, `replica.fetch.wait.max.ms` | 50 |
| Retry, reconnect and replica fetch backoffs | 20 ms, and at most 50 |
| Socket buffers, `socket.listen.backlog.size` | The kernel's, 1,024 |

250 ms is near Tidemark's election timeout. Kafka's reference advises a request timeout above `replica.lag.time.max.ms`,
to avoid duplicates; we left that to the idempotent producer.

### Valkey 9.1.0

There is no persistence and no `WAIT`. A row is a hash. The changes of each 5 ms are one transaction, which ends by publishing its number.

- Sentinel has a quorum of 2, `down-after-milliseconds 500`, and a ping period of 250 ms, set by `SENTINEL DEBUG`. It never promotes a relay.
- Sentinel does not manage replicas of replicas. Our rule, on each readers' machine, pings the servers every 20 ms. On a refusal, or after 80 ms of
  silence, it moves that machine's leaves with `REPLICAOF`: first to the primary's two idle successors, so that no link carries over 100.
  They return once their relay has been in step for 2 s.
- A backlog of 306 MB, or 15 minutes, lets a replica resume without a full copy. `repl-timeout` is 10 s, and copies are diskless.
- After a failover the writer reads the new primary's last write and resends from there. That repairs
  any lost write, which a real writer could do only by keeping a log of its own.
- On each machine, one leaf is hashed row by row, and so is any whose `DEBUG DIGEST` differs from it.

## Results

Tidemark is commit eec1846. Kafka, Valkey and Tidemark ran in turn, three times. All 300 readers ended with the right table in all nine runs.

| Worst second for 99% of 300 readers, ms | Tidemark | Kafka | Valkey |
|---|---|---|---|
| Healthy | 46, 50, 50 | 42, 37, 47 | 20, 30, 24 |
| 10% refresh, a relay killed and another frozen | 131, 156, 112 | 417, 453, 466 | 147, 160, 146 |
| As they return | 51, 56, 51 | 251, 220, 292 | 42, 45, 44 |
| Every row rewritten, the same faults | 76, 102, 91 | 348, 378, 650 | 158, 160, 158 |
| As they return | 52, 55, 52 | 372, 292, 397 | 73, 64, 71 |
| 10% refresh, leader killed | 415, 445, 541 | 1,049, 973, 1,339 | 2,685, 2,929, 2,623 |
| As it returns | 56, 79, 56 | 517, 843, 704 | 21, 31, 30 |
| 10% refresh, leader frozen | 414, 374, 443 | 401, 404, 431 | 3,230, 3,714, 3,680 |

| For 100% | Tidemark | Kafka | Valkey |
|---|---|---|---|
| Healthy | 50, 58, 56 | 42, 37, 49 | 21, 32, 27 |
| 10% refresh, a relay killed and another frozen | 135, 189, 139 | 473, 453, 467 | 150, 161, 147 |
| Every row rewritten, the same faults | 99, 115, 135 | 389, 379, 652 | 160, 160, 159 |
| 10% refresh, leader killed | 421, 452, 544 | 1,052, 976, 1,342 | 2,727, 2,978, 2,651 |
| 10% refresh, leader frozen | 416, 395, 464 | 402, 405, 432 | 3,303, 3,723, 3,746 |

| | Tidemark | Kafka | Valkey |
|---|---|---|---|
| The median second for 99%, ms: healthy | 42, 48, 46 | 35, 34, 37 | 16, 22, 20 |
| Through the rewrite with relay faults | 51, 52, 63 | 86, 48, 89 | 21, 21, 25 |
| The median second until saved, healthy, ms | 18, 19, 19 | 25, 24, 25 | 9, 10, 9 |
| The first 10% refresh, until all have it, s | 5.0, 4.8, 5.1 | 4.6, 4.7, 5.8 | 3.8, 3.8, 3.8 |
| The rewrite, s | 8.4, 8.2, 10.5 | 40.2, 39.9, 40.5 | 39.2, 39.3, 39.2 |

Tidemark's refresh times run from acceptance, after a `publish` of 3 to 5 s. The peers' are set by their pace, and their rewrite goes on as the relays return.

- **The order through relay faults is not that of one machine.** [There](#on-one-machine), at an older commit, Tidemark took 226 to 323 ms with its readers' cores full.
  Here the median reader's were 44 to 68% busy in the worst seconds.
- **Kafka's relay faults are mostly the wait for the controller.** In five of the six, no change was saved for 316 to 413 ms, and little more was needed to show it.
  Its brokers were also short of cores: as 200 consumers turned to the leader in the 10% refresh, its four were 88 to 91% busy, and in the first run a
  restarted follower's were 98%. Larger brokers might do better.
- **Healthy, Tidemark is last.** It saves a second's slowest change in 19 ms, which is about Valkey's whole time, and a relay then sends every 20 ms.
- **After Sentinel's failover, Valkey's leaves needed another 0.9 to 1.5 s,** we think as each level of the tree reconnected.

## Other faults

One run each on the same machines, the peers first. Every reader ended with the right table. The peers had 8 s less before the warm-up.

```sh
... --log-retention 10s --script warm-up:20s,kill-half-relays+wait:10s,heal+wait:10s,restart-relays,deploy+wait:2s,\
deploy:empty+wait:3s,build:10+wait:3s,freeze-subscribers:100+publish+wait:60s,heal+wait:20s
... --script warm-up:15s,cut-zone+wait:60s,heal+wait:45s
... --readers 12 --script warm-up:10s,burst:20000:10s,burst:20000:20s,burst:100000:10s,wait:5s,wait:10s
```

| Worst second of those on healthy paths, for 99% and 100%, ms | Tidemark | Kafka | Valkey |
|---|---|---|---|
| Two of the three relays killed at once | 115, 116 | 443, 444 | 51, 52 |
| As they return | 57, 60 | 450, 450 | 27, 28 |
| Each relay restarted in turn with an empty disk | 88, 91 | 417, 427 | 53, 53 |
| A deploy with disks kept | 134, 148 | 63, 79 | 89, 153 |
| A deploy with empty disks | 133, 148 | 70, 71 | 196, 198 |
| 100 readers frozen for a minute, through a refresh | 83, 89 | 98, 98 | 268, 291 |
| They return with offsets that the servers have dropped | 64, 91 | 80, 80 | 205, 206 |
| A zone of 100 cut off for a minute | 66, 66 | 314, 315 | 55, 58 |
| The other zones as it returns | 84, 91 | 3,955, 4,032 | 30, 30 |
| 12 readers at 20,000 changes/s for 30 s | 65, 65 | 40, 40 | 21, 21 |
| A 10 s burst of 100,000/s | 125, 125 | 126, 126 | 76, 76 |
| From 5 s after its end | 51, 51 | 30, 30 | 18, 18 |

| | Tidemark | Kafka | Valkey |
|---|---|---|---|
| Reloads in the first script, of which 400 were called for | 400 | 400 | 400 |
| Its slowest struck reader was within 1 s again after, s | 7.1 | 1.0 | 2.7 |
| The zone was within 1 s again after, s | 9.8 | 11.6 | 13.8 |
| Reloads by the zone | None | None | None |

- **The zone was cut off for one minute, not ten,** for lack of time on the machines. It held no system's leader. Tidemark's cut came 4.6 s late, and so lasted
  56 s. Kafka's began and ended 19 s late, which is taken off its recovery.
- **Kafka's returning zone held up every write for 3.4 s.** We suspect that its consumers, turned to the leader, filled that broker's link; we did not try quotas.
- Valkey's returning leaves fell behind again after first catching up, as our rule flapped. With them, that row is 1,262 and 2,117 ms.
- **A Kafka consumer has no process or disk here, which flatters its deploys.** A restart is a new consumer on a new thread, and a kept disk is its table and offset,
  left in memory. A frozen one does not poll. Tidemark's 30 JVMs a wave start cold.
- A Valkey leaf with a kept disk saves an RDB file as it stops, and resumes from it. Its relays have no disk to empty. Offsets are dropped by a backlog of 3.4 MB.
- The peers' 20,000 and 100,000 a second are not synced to disk, and reach only four readers a relay.


## Choosing the settings

On the separate machines, one run each, with a fifth of the rows rewritten. Worst second for 99%, in ms.

| | Healthy | Relay faults | As they return | Leader killed | Note |
|---|---|---|---|---|---|
| Kafka, from followers | 35 | 445 | 203 | 640 | Chosen |
| Kafka, from the leader | 108 | 443 | 180 | 2,038 | The choice on one machine. Here the leader's four cores were 72% busy when healthy |
| Valkey | 24 | 156 | 371 | 2,634 | Chosen, once [our rule was mended](#surprises) |
| Tidemark, before the last changes | 44 | 106 | 47 | 355 | |

The other settings were chosen on one machine, with one run each at 300 readers: 15 s of warm-up (10 in the last row), then every row rewritten with the
relay faults. Worst second for 99%, in ms.

| | Tick | Rows a second | Timeout | Healthy | Rewrite | Note |
|---|---|---|---|---|---|---|
| Kafka, from followers | 5 | 1,000 | 500 | 99 | 6,313 | Default batch size and socket buffers |
| | 20 | 1,000 | 500 | 75 | 2,096 | The same |
| | 10 | 1,000 | 250 | 177 | 814 | The same |
| | 10 | 500 | 500 | 35 | 2,153 | |
| Kafka, from the leader | 5 | 1,000 | 500 | 75 | 1,778 | Default batch size and socket buffers |
| | 20 | 1,000 | 500 | 66 | 2,360 | The same |
| | 10 | 500 | 500 | 91 | 837 | |
| | 10 | 500 | 250 | 45 | 551 | Chosen. Leader frozen: 1,047 |
| Valkey | 1 | 1,000 | 500 | 15 | 405 | |
| | 5 | 1,000 | 500 | 35 | 485 | |
| | 10 | 500 | 500 | 26 | 231 | |
| | 5 | 500 | 500 | 23 | 5,423 | Hash tables in place of listpacks; we did not look for the cause |
| | 5 | 500 | 250 | 26 | 224 | Chosen, with 500. Leader frozen: 1,929 |
| | 1 | 500 | 500 | 32 | 225 | 10% refresh: 263. Leader killed: 2,627; frozen: 3,485 |

The whole script was also rehearsed. Valkey's rehearsal, with a timeout of 250, hung: see [the surprises](#surprises).

| | Healthy | 10%, relay faults | Rewrite, relay faults | Leader killed | Leader frozen |
|---|---|---|---|---|---|
| Kafka, as chosen | 289 | 364 | 485 | 909 | 823 |
| Tidemark at 5c181b3, each refresh in one wave | 52 | 1,108 | 600 | 978 | 682 |
| Tidemark at 55fbd26, while the host kept the cores waiting for 22% of the time | 743 | 1,562 | 826 | Not run | Not run |

## On one machine

These runs used an earlier harness, in which the writer and all 300 readers' threads shared one JVM. The servers had 6 cores and the readers 26, and links were free.
The peers sent 500 rows a second. Kafka's consumers read from the leader, with no compression. Valkey had no idle replicas, and one rule moved all its leaves.

Commit db7770b, on a virtual machine with 32 AMD EPYC cores and nothing else on it. Valkey, Kafka and Tidemark ran in turn, three
times. All 300 readers ended with the right table in all nine runs. The host kept the cores waiting for at most 2% of a round.

| Worst second for 99% of 300 readers, ms | Tidemark | Kafka | Valkey |
|---|---|---|---|
| Healthy | 45, 71, 58 | 31, 29, 37 | 52, 34, 30 |
| 10% refresh, a relay killed and another frozen | 226, 310, 323 | 381, 383, 335 | 228, 243, 228 |
| Every row rewritten, the same faults | 270, 283, 279 | 287, 323, 320 | 232, 239, 209 |
| 10% refresh, leader killed | 597, 724, 607 | 1,052, 919, 1,118 | 2,217, 2,063, 2,288 |
| 10% refresh, leader frozen | 737, 409, 439 | 818, 817, 808 | 3,415, 3,450, 2,635 |

| For 100% | Tidemark | Kafka | Valkey |
|---|---|---|---|
| Healthy | 57, 73, 60 | 31, 29, 37 | 56, 34, 31 |
| 10% refresh, relay faults | 397, 432, 436 | 382, 384, 337 | 245, 248, 238 |
| Rewrite, relay faults | 523, 447, 495 | 288, 324, 320 | 236, 297, 217 |
| Leader killed | 615, 737, 612 | 1,053, 919, 1,120 | 2,225, 2,069, 2,291 |
| Leader frozen | 798, 422, 445 | 819, 826, 812 | 3,420, 3,460, 2,638 |

| | Tidemark | Kafka | Valkey |
|---|---|---|---|
| The median second for 99%, ms: healthy | 39, 45, 41 | 25, 22, 23 | 19, 13, 16 |
| Through the rewrite | 126, 143, 125 | 24, 22, 25 | 21, 63, 23 |
| The worst second for 99% as struck relays return, ms | 47 to 98 | 97 to 260 | 31 to 54 |
| As a killed leader returns; Kafka also hands the lead back | 79, 104, 83 | 882, 731, 755 | 62, 59, 33 |
| The first 10% refresh, until all have it, s | 7.4, 8.8, 6.4 | 2.2, 2.2, 2.6 | 1.9, 1.9, 1.9 |
| The rewrite, s | 19.6, 32.2, 21.4 | 19.9, 19.8, 19.9 | 19.6, 19.6, 19.6 |
| Full copies that leaves took after failovers or moves | | | 45, 1, 1 |

Tidemark's times run from acceptance, after a `publish` of 5 to 7 s. The peers' times are set by their pace.

**Tidemark missed 250 ms in five of its six refreshes with relay faults, and its readers were short of cores.** In the worst second
of all six, the median subscriber's cores were 100% busy, and its urgent thread waited 370 to 460 ms a second for one.
No change in those steps took over 67 ms to be saved. A subscriber has a twelfth of a core here, and stages and checks a whole
version where a peer's reader only applies edits. We did not measure how that work divides.

When healthy, Tidemark takes 16 to 21 ms to save the slowest change of the median second, which is about Valkey's whole time.

### Earlier runs

These had no refresh, and the peers had no cores of their own. Kafka had three brokers, timeouts of 500 ms and a record for
each change. Worst second in ms, three runs.

| | Tidemark | Kafka | Valkey |
|---|---|---|---|
| 0.1.0, 30 readers, a busy machine: leader killed | 669, 945, 641 | 840, 739, 846 | 1,869, 1,829, 1,850 |
| Leader frozen | 1,631, 693, 763 | 1,070, 1,539, 1,542 | 2,163, 2,170, 2,180 |
| One relay killed, one frozen | 210, 180, 189 | | 184, 155, 127 |
| The median second before a fault, over nine runs | 73 to 105 | 21 to 83 | 11 to 26 |
| 22a86e0, 100 readers: leader killed | 377, 378, 421 | 1,321, 982, 927 | 1,928, 2,084, 1,906 |
| Leader frozen | 426, 452, 417 | 1,580, 12,487, 1,581 | |
| One relay killed, one frozen | 70, 59, 92 | | 272, 255, 174 |
| Healthy | 55, 64, 111 | 139 to 404 | 7 to 13 |
| 22a86e0, 300 readers: leader killed | 515, 482, 510 | 2,845, 1,242, 1,469 | |
| One relay killed, one frozen | 146, 142, 130 | | |

The runs of 0.1.0 led to [hedged frames](failover.md#how-asking-came-about) and [a quicker election](leader-failover.md).

## What each can lose

| | An acknowledged change is | So it is lost if |
|---|---|---|
| Tidemark | Synced to disk on two of three origins | Both disks are lost |
| Kafka | In the page cache of at least two brokers | They lose power before a flush |
| Valkey | In the primary's memory | The primary dies or is cut off before the next one has it |

No run above lost one, and none cut the power. In a rehearsal on saturated cores, Sentinel failed over twice for one kill, and took back 2,117 acknowledged writes.
A Valkey leaf can also show a change that a failover then takes back. Neither peer, as set up here, checks a reader's
copy or says how stale a read is.

## The Redis port

`benchmarks/redis-port.sh` loads the rig's 100,000 rows into a sidecar and into Valkey, compares 1,000 of
them, and runs `valkey-benchmark` on each in turn: 50 connections, 4 client threads, uniform keys, 2 s a
run, no writes. The sidecar has four threads, so Valkey also runs with `--io-threads 4`. The load was 11 to 13.

Thousands of commands a second, then p99.9 in ms, for three runs:

| | Tidemark | Valkey, 4 threads | Valkey, 1 thread |
|---|---|---|---|
| `HGET` | 275, 238, 290 | 267, 243, 246 | 82, 63, 90 |
| | 0.75, 0.92, 0.66 | 0.96, 0.85, 0.76 | 1.51, 1.84, 1.32 |
| `HGET`, pipeline of 16 | 2,293, 2,127, 2,474 | 652, 688, 884 | 565, 494, 585 |
| | 1.03, 1.19, 0.90 | 1.82, 3.28, 1.42 | 3.70, 3.95, 3.29 |
| `HGETALL` | 157, 150, 169 | 96, 98, 87 | 54, 52, 58 |
| | 0.73, 1.05, 0.62 | 0.99, 0.94, 1.03 | 2.26, 2.53, 2.39 |
| `HGETALL`, pipeline of 16 | 432, 449, 440 | 121, 145, 111 | 138, 121, 90 |
| | 1.82, 2.30, 2.81 | 10.7, 9.2, 11.3 | 8.1, 7.6, 13.1 |

The sidecar leads on every median. Without pipelining the margin over four threads is within the noise:
it lost the second run on `HGET`, and on the tail of `HGETALL`. These figures follow 8 s of warm-up; in a
new JVM's first 2 s, p99.9 was 1.3 to 4 ms.

The lead needs spare cores. In one run with the client and the servers all on 3 busy cores, single-threaded
Valkey won `HGET`: 80 against 77 thousand, and pipelined 411 against 354 thousand, with a p99.9 of 5.8
against 25 ms. In that run the client gave no result for `HGETALL` on Valkey with 4 threads, and we did
not find out why.

## Surprises

- **Reading from Kafka's followers lost on one machine, and won on sixteen.** With cores of their own, they take the consumers off the leader.
- **Sentinel's double failovers look like its own redial.** In that rehearsal it called the new primary down 0.6 s after the switch. We took
  the cause to be its ping period of 1 s, which is longer than the timeout. With 250 ms, each of the six faults in the measured runs took one failover.
- **Our rule was unfair to Valkey twice.** Sentinel closes the connections of a server that it moves, and the rule took that for a dead relay; it now dials again first.
  It also flaps when a backlog fills a relay's link, as pings then wait over 80 ms. That remains, and shows in the zone's return.
- **Kafka's first trials were unfair to it.** A request carries one batch of a partition, and a tick of refresh filled the default
  16 KB, so we suspected that a backlog drained a tick at a time. Larger batches and buffers, a touched heap and half
  the pace together took the relay faults from about 2 s to 837 ms. We did not measure the share of each.
- **Sentinel cannot be hurried.** With `down-after-milliseconds 250`, it called each new primary down 0.3 s after the switch,
  and failed over again and again: one kill cost 24 readers 10.9 s. With 500, four faults in a row took one failover each.
  In an earlier log it had chosen a replica 0.3 s after it first called the primary down, then took 0.9 s to see it promoted.
- **Sentinel adopts the leaves below a promoted relay.** We take that to be why a run on one machine hung. Relays are now never promoted.
- **A Valkey leaf that is ahead of its new relay takes a full copy.** Moving leaves back to a relay that had just restarted cost
  about 1 s, so they first wait for it to settle.
- **An 80 ms ping rule cried wolf on one machine.** A relay fault needed 250 moves, as half of the dead relay's leaves first went to the frozen one.
  The whole script had two such faults, yet made 1,750 to 2,237. The rest may have slowed Valkey's failovers.
- **Garbage was not the Redis port's limit.** It allocates a list, the words and a view for each command. We made it
  reuse them all. One run gave 293 thousand and 0.67 ms for `HGET`, and 1,911 thousand and 2.29 ms
  pipelined, at a load of 28. That is no gain that we could see, so the simpler code stayed.
