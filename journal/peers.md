# Beside Kafka and Valkey

The question was whether a team would get a fresher fleet from Kafka or from a tree of Valkey replicas.

With 300 readers on one machine, **Valkey is fresher through a refresh with relay faults, and both peers are fresher when
nothing fails.** Tidemark recovers from a lost leader 1.7 to 1.9 times as fast as a tightly tuned Kafka, by the medians, and at
least 3.6 times as fast as Sentinel. Nothing here says how the peers behave on separate machines, on capped links or with a
large table.

## Method

All three run one script on the same table of 10,000 rows, at 2,000 changes a second, open loop. A change counts
from when it was due. The servers and the writer have cores 0 to 5, and 300 readers have the other 26. At the end, every
reader's whole table is compared with the rig's model.

```sh
R=kill-relay+freeze-relay+wait:5s H=heal+warm-up:10s
S=warm-up:20s,steady:10s,build:10,publish+$R,$H,rewrite:100,publish+$R,$H
S=$S,build:10,publish+kill-leader+wait:5s,$H,build:10,publish+freeze-leader+wait:5s
taskset -c 0-5 bin/rig fleet --subscriber-cpus 6-31 --fleet-work /dev/shm/f --subscribers 300 --rows 10000 \
  --stagger 30ms --script build,publish:one-wave,$S
export RIG_JAVA_OPTS='-Xms16g -XX:+AlwaysPreTouch'
taskset -c 6-31 bin/rig peers valkey --server-cpus 0-5 --readers 300 --script $S
taskset -c 6-31 bin/rig peers kafka --server-cpus 0-5 --readers 300 --tick 10ms --timeout 250ms --script warm-up:20s,$S
```

Tidemark also has traffic during its first load, so Kafka's JVMs get 20 s more to warm up. Each heal restarts or wakes
the struck servers and spreads the readers again, so every fault meets a whole system.

What still differs:

- Tidemark's readers are 300 JVMs without the optimising compiler, which also record sampled reads. Kafka's are 300 threads
  of one JVM with it. Valkey's are 300 processes, with a thread listening at each.
- Tidemark syncs each change to two disks before anyone sees it. Neither peer writes through to a disk.
- Tidemark runs its defaults. Each peer runs the best settings of [the trials](#choosing-the-settings).
- Links are uncapped. The peers send each reader a copy of the refresh from the servers, at no cost here.

### The peers' refresh

Neither peer can swap in a table, so the writer sends the rebuild as ordinary changes. It takes a cut and rebuilds the same
rows as Tidemark's pipeline does. It rolls each changed row forward over the changes since the cut, and sends only the tags that
then differ. It sends 500 rows a second, and none while the peer is over 100 ms behind with its answers. So the peers end
with the table that a publish gives.

This is the cheapest refresh we could think of, and it gives up a good deal:

- There is no switch. Readers show a mix of two builds until the last row, and a writer that dies leaves them so.
- There are no canaries, and no rollback but another refresh.
- It is right only as one writer sees every change and holds the whole table in memory. With several writers, a row's
  edit could overwrite a newer change.
- Its time grows with the rows that differ. At this pace, rewriting 10 million rows would take 5.6 hours.

### Kafka 4.4.0

One partition with four replicas, each on a broker of its own. The controller is a fifth JVM that is never struck, which
spares Kafka an election that Tidemark has to hold. Each tick's changes are one record. Consumers belong to no group, start
with the first table, and apply changes to encoded rows with Tidemark's own row editor.

**Kafka has no relays, so the relay faults kill one follower and freeze another.** Writes then wait until the controller
fences both. The consumers read from the leader, so none loses its server. With `--from-followers` each follower
serves 100 as a relay does, which is the closer match, and slower.

| Setting | Value |
|---|---|
| `acks`, `min.insync.replicas`, `enable.idempotence` | all, 2, true |
| `linger.ms`, `batch.size`, `fetch.min.bytes` | 0, 1 MB, 1 |
| `broker.session.timeout.ms`, `broker.heartbeat.interval.ms` | 250, 50 (defaults: 9,000 and 2,000) |
| `request.timeout.ms`, `socket.connection.setup.timeout.ms` and its maximum, `replica.socket.timeout.ms` | 250 |
| `fetch.max.wait.ms`, `replica.fetch.wait.max.ms` | 50 |
| Retry, reconnect and replica fetch backoffs | 20 ms, and at most 50 |
| Socket buffers, `socket.listen.backlog.size` | The kernel's, 1,024 |

250 ms is near Tidemark's election timeout. Kafka's reference advises a request timeout above `replica.lag.time.max.ms`,
to avoid duplicates; we left that to the idempotent producer.

### Valkey 9.1.0

A primary, 3 relay replicas, 300 leaf replicas and 3 Sentinels, with no persistence and no `WAIT`. A row is a hash. The
changes of each 5 ms are one transaction, which ends by publishing its number.

- Sentinel has a quorum of 2 and `down-after-milliseconds 500`.
- Sentinel does not manage replicas of replicas. Our rule pings each relay every 20 ms. On a refusal, or after 80 ms of
  silence, it moves all that relay's leaves at once with `REPLICAOF`. A backlog of 64 MB lets them resume without a full copy.
- After a failover the writer reads the new primary's last write and resends from there. That repairs
  any lost write, which a real writer could do only by keeping a log of its own.
- One leaf is compared with the model row by row, and the others with it by `DEBUG DIGEST`. Reading every leaf's rows, one
  after another, had made runs at 300 time out.

## Results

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

## Choosing the settings

One run each at 300 readers, on the same kind of machine: 15 s of warm-up (10 in the last row), then every row rewritten with the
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

## Earlier runs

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

The runs of 0.1.0 led to [hedged frames](hedging.md) and [a quicker election](leader-failover.md).

## What each can lose

| | An acknowledged change is | So it is lost if |
|---|---|---|
| Tidemark | Synced to disk on two of three origins | Both disks are lost |
| Kafka | In the page cache of at least two brokers | They lose power before a flush |
| Valkey | In the primary's memory | The primary dies or is cut off before the next one has it |

No run lost one: loopback leaves almost nothing in flight, and no run cut the power.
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

- **Kafka's first trials were unfair to it.** A request carries one batch of a partition, and a tick of refresh filled the default
  16 KB, so we suspected that a backlog drained a tick at a time. Larger batches and buffers, a touched heap and half
  the pace together took the relay faults from about 2 s to 837 ms. We did not measure the share of each.
- **Sentinel cannot be hurried.** With `down-after-milliseconds 250`, it called each new primary down 0.3 s after the switch,
  and failed over again and again: one kill cost 24 readers 10.9 s. With 500, four faults in a row took one failover each.
  In an earlier log it had chosen a replica 0.3 s after it first called the primary down, then took 0.9 s to see it promoted.
- **Sentinel adopts the leaves below a promoted relay.** We take that to be why our listeners were dropped and a run hung. They now
  reconnect, and a heal stops the Sentinels while it spreads the leaves.
- **A Valkey leaf that is ahead of its new relay takes a full copy.** Moving leaves back to a relay that had just restarted cost
  about 1 s, so a heal first waits a second.
- **An 80 ms ping rule cries wolf.** A relay fault needs 250 moves, as half of the dead relay's leaves first go to the frozen one.
  The whole script has two such faults, yet made 1,750 to 2,237. The rest may have slowed Valkey's failovers.
- **Garbage was not the Redis port's limit.** It allocates a list, the words and a view for each command. We made it
  reuse them all. One run gave 293 thousand and 0.67 ms for `HGET`, and 1,911 thousand and 2.29 ms
  pipelined, at a load of 28. That is no gain that we could see, so the simpler code stayed.
