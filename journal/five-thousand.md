# Five thousand subscribers, and 10 GB

Until 0.2.0 the real size, with its two levels of relays, had only been simulated. [The benchmarks of 0.2.0](benchmarks-0.2.md#large-fleets) have the final figures. This is how
they came about. Every run used TLS and `benchmarks/machine.sh`, on virtual machines whose hosts took up to 55% of their cores.

## Fitting them in

A rehearsal put 50 subscribers on each of four machines of 8 cores, with 200,000 rows, and gave the machines different JVM flags.

| Flags | The median first load |
|---|---|
| `conf/jvm/crowded`, which has no optimising compiler | 58 s, and 66 in the far region |
| The defaults, with a smaller heap | 119 s |
| `crowded` with the optimising compiler | 167 s |

We had expected the compiler to pay for itself, as rows are read through memory segments. Fifty of them compile the same methods at once. So the large runs use `crowded`,
and say nothing of a subscriber's speed. They judge correctness, the origins and the relays.

## The first run with 5,000 did not finish

With 50 a machine and 150,000 rows, the cold start took 110 s and a 10% refresh 90 s for 99%. The rewrite was stopped after five minutes, with 68 subscribers switched.
No read was wrong and no lag understated, but for 14 s a change took up to 6.9 s to reach 99%, on machines that were 97% busy.

The origins and relays were not the limit. A rollout waits for its slowest canary, and that one had a sixth of a core, of which following the stream took two thirds.
Thread dumps showed its workers writing a checkpoint of the version that it was about to replace. The workers had used 16 s of the 43 that the stream's thread had, and share
their budget with staging. A small table makes that frequent, as the log passes a tenth of it every minute or two.

| Change | By itself |
|---|---|
| A checkpoint needs ten times the log while a later version rolls out | Four checkpoints a minute became fewer than two, in the simulator |
| [Checkpoints copy packed rows](subscriber-cpu.md) | 2.5% of a core became 1% |
| 40 a machine, and 100,000 rows | Not a change to the product |

The second run had all three, so their shares of its gain are unknown: the rewrite took 95 s, and every check passed. Its worst second, 3.1 s, came 12 s after the faults, while the
median machine was 95% busy with the download. The next bottleneck is that: a chunk costs each subscriber TLS twice and a hash, and 40 do it at once.

## The test size

1,008 subscribers of 1 GB, 12 to a machine, with default JVM flags, ran once. In the worst second of the 10% refresh the commit took 107 ms of the 193, and an origin's four cores
were 94% busy. In the rewrite it took 161 of 260. So at this size the first bottleneck is an origin that builds, copies and stages a table beside its commits. It was not mended.

## 10 GB

Twenty subscribers with three cores each, on the reference network. Seconds from the start of `publish`, as its own time plus the fleet's.

| | First run | Second run | What changed |
|---|---|---|---|
| First table | 117 + 142 | 72 + 127 | [Rows stay packed through the build, and each chunk is copied to one other origin](publish-speed.md) |
| 10% changed, one wave | 103 + 51 | 73 + 22 | The same, and [edits are spliced](subscriber-cpu.md) |
| A rewrite, default waves | 134 + 291 | 74 + 285 | The same |
| A rewrite, one wave | | 77 + 143 | |
| `backup` | 414 | 237 | It had run with the flags of a short command, which have no optimising compiler |
| `restore` | | 82 | |

- A publish is 19 to 23 s of upload, then 28 to 45 s of building, which starts only after the upload. A night with little churn builds and copies a whole snapshot all the same. That is why 30 s is out of reach.
- With default waves the canary stages as it downloads. The others begin only when it has switched, and half a core then takes 100 to 160 s. Staging them all during the download would save that,
  but a build that kills its host when staged would reach the whole fleet at once. We kept the protection, and miss 300 s.

## Elections that nobody needed

In the first 10 GB run a leader filled its own link with a table, was called choked and handed over. Origins now [slow their transfers](consensus.md) when Raft's pulses are late.
That did not end it. The second run had five hand-overs in 18 minutes, and a separate hour with four publishes of 10 GB had two, on an earlier build; its traces were not checked. All that we read name a lossy or choked link.
Most came while thousands of other subscribers loaded on the same hosts, and one came within a second of one in another cluster. So the network between these machines probably did
drop packets, but we did not show it. Each leader was replaced in about 50 ms or less.

## Measuring beside ourselves

To save time, the runs of 300 subscribers were first made while the run of 5,000 was going. Hosts then took up to 43% of a machine in the worst seconds, and a refresh with relay faults took 341, 274 and 151 ms.
They were run again afterwards, in turn with 0.1, and the manual has those. The runs of the peers and of 10 GB also overlapped the large ones, and were not repeated.
