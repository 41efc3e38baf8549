# Beside Kafka and Valkey

The question was whether a team would get a fresher fleet from Kafka or from a tree of Valkey replicas.
With 30 readers on one machine, they would while nothing fails. Tidemark recovers from a lost leader
about as fast as a tightly tuned Kafka, and faster than Sentinel. Nothing here says how any of them
behaves with 1,000 readers, on capped links, or during a refresh.

Those runs, given below, were of 0.1.0, and led to [hedged frames](hedging.md) and [a quicker election](leader-failover.md).
Later runs with 100 and 300 readers are in [the benchmarks](../docs/benchmarks.md#peers).

## Method

```sh
bin/rig peers kafka  --fault none|kill_leader|freeze_leader --seed N
bin/rig peers valkey --fault none|kill_leader|freeze_leader|relays --seed N
bin/rig fleet --subscribers 30 --rows 10000 --seed N \
  --script build,publish,warm-up:10s,steady:10s,wait:1s,FAULT+wait:9s
```

`FAULT` is `kill-leader`, `freeze-leader` or `kill-relay+freeze-relay`. The flags of the same names strike
during a refresh, which the peers do not have, so the script gives Tidemark the peers' timeline instead.

Each run is the rig's workload at 2,000 changes a second, open loop: 10 s of warm-up, then 20 s with the
fault in the middle. A change counts from when it was due. With 30 readers, 99% and 100% are both the
slowest one. At the end each reader's whole table is compared with the expected one. All 30 were right
in every run of all three systems.

The machine had 32 AMD EPYC cores and was shared. One run of each system went side by side, at a load
of 26 to 45, so all three met the same noise, and the healthy figures include waiting for a core.

### Kafka 4.4.0

Three broker JVMs, and one partition with three replicas. Consumers are threads of the writer's JVM that
apply changes to maps, which start with the table. They belong to no group. The controller is a fourth
JVM that is never struck, which spares Kafka an election that Tidemark has to hold.

| Setting | Value |
|---|---|
| `acks`, `min.insync.replicas`, `enable.idempotence` | all, 2, true |
| `linger.ms`, `fetch.min.bytes` | 0, 1 |
| `broker.session.timeout.ms`, `broker.heartbeat.interval.ms` | 500, 100 (defaults: 9,000 and 2,000) |
| The clients' `request.timeout.ms` | 500 (default: 30,000) |
| `fetch.max.wait.ms`, `replica.fetch.wait.max.ms` | 100 |
| Retry, reconnect and replica fetch backoffs | 20 ms, and at most 50 |

The reference text of these settings says what they do, but gives no values for a quick failover. We chose
500 ms to be near Tidemark's election timeout of 250 to 450 ms. The text advises a request timeout above
`replica.lag.time.max.ms`, to avoid duplicates; we left that to the idempotent producer.

### Valkey 9.1.0

A primary, 3 relay replicas, 30 leaf replicas and 3 Sentinels, each a process, with no persistence and
no `WAIT`. Each transaction ends by publishing its position, and a thread listens at each leaf.

- Sentinel has a quorum of 2 and `down-after-milliseconds 500`.
- Sentinel does not manage replicas of replicas. Our rule pings each relay every 20 ms. On a refusal, or
  after the 80 ms of silence that Tidemark allows, it moves the leaves with `REPLICAOF`. A backlog of
  64 MB lets them resume without a full copy.
- After a failover the writer reads the new primary's position and resends from there. That repairs
  any lost write, which a real writer could do only by keeping a log of its own.

## Fleet freshness

The worst second in ms, for seeds 1, 2 and 3.

| | Tidemark | Kafka | Valkey |
|---|---|---|---|
| Leader killed | 669, 945, 641 | 840, 739, 846 | 1,869, 1,829, 1,850 |
| Leader frozen | 1,631, 693, 763 | 1,070, 1,539, 1,542 | 2,163, 2,170, 2,180 |
| One relay killed, one frozen | 210, 180, 189 | no relays | 184, 155, 127 |
| The 10 s before the kill | 110, 90, 133 | 122, 26, 52 | 39, 24, 33 |
| The 10 s before the freeze | 142, 162, 105 | 78, 66, 59 | 30, 25, 167 |
| The 10 s before the relay faults; Kafka: 20 s with none | 276, 149, 304 | 157, 50, 125 | 32, 40, 45 |
| The median second before a fault, over nine runs | 73 to 105 | 21 to 83 | 11 to 26 |

For Kafka, the leader is the broker that serves both the writer and the consumers. Five more runs went
side by side at a load of 28:

- Valkey, 20 s with no fault: 23, 31 and 20 ms.
- Kafka with `--timeout 250ms`, once each: 650 ms killed and 868 ms frozen, which is level with Tidemark.

## What each can lose

| | An acknowledged change is | So it is lost if |
|---|---|---|
| Tidemark | Synced to disk on two of three origins | Both disks are lost |
| Kafka | In the page cache of at least two brokers | They lose power before a flush |
| Valkey | In the primary's memory | The primary dies or is cut off before the next one has it |

No run lost one: loopback leaves almost nothing in flight, and no run cut the power. A Valkey leaf can also
show a change that a failover then takes back. Neither peer, as set up here, checks a reader's copy, says
how stale a read is, or swaps in a rebuilt table under the changes.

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

- **Garbage was not the port's limit.** It allocates a list, the words and a view for each command. We made it
  reuse them all. One run gave 293 thousand and 0.67 ms for `HGET`, and 1,911 thousand and 2.29 ms
  pipelined, at a load of 28. That is no gain that we could see, so the simpler code stayed.
- **Tidemark is the slowest of the three when healthy.** It syncs to disk before anyone sees a change, and
  spaces its frames 20 ms apart at each hop. Its 30 readers are also whole JVMs without the optimising
  compiler. We did not measure the share of each.
- **Sentinel's timeout is the smaller part of its failover.** In the log we read, it had chosen a replica 0.3 s
  after it first called the primary down, then took another 0.9 s to see that it was promoted.
- **A freeze costs Kafka up to twice what a kill does.** A dead broker refuses at once, while a frozen one
  still accepts connections, so each attempt on it can cost a whole request timeout.
- **Tidemark's 1,631 ms is unexplained.** One suspect is the writer, which doubles its patience after a
  timeout, while the next origin may still forward to the frozen leader.
- **An 80 ms ping rule cries wolf.** It moved 10 to 113 leaves a run, where at most 20 had to move. In the
  run we traced, 55 of 100 moves came while the relays took in the table, so a fault may have found the tree
  out of balance.
