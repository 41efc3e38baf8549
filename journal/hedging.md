# Late frames: ask a standby before blaming the primary

With one standby that sent its head every 50 ms, a frozen relay cost its children 133 to 149 ms in the
simulator, and 180 to 210 ms on real processes, no better than a Valkey tree with a ping rule. The time was
spent making sure: up to 50 ms to see the standby ahead, 80 ms of patience, up to 50 ms to see it again.
A child that lost both parents also had to connect first, just as 200 others did. With ten relays that is
2 to 3% of the fleet, so it decides the time to 99%.

## Options

| Option | Verdict |
|---|---|
| Less patience | A collection in a relay would move all its children to another zone, and an election half the fleet |
| Two full feeds | Built and measured in [failover.md](failover.md). Hides a freeze, at twice the bandwidth |
| Standby frames every 20 ms | Each frame costs a subscriber about as much whatever it holds. Not built |
| **Ask a standby once for whatever is next** | Chosen |

The mistake had been to treat getting the data and choosing a parent as one decision. Asking is harmless
when the log is merely idle: the standby remembers the question, and answers when it has something. So it
can be done after one and a half usual gaps and 8 ms, which is 38 ms for a subscriber. Moving still takes 80 ms of
evidence, but nobody waits for it. On a quiet log every change comes twice, which is two full feeds just
when they cost nothing.

Two limits keep it from feeding an overload. A child that lacks more than 256 KiB gets only the head, and
a child that is in the middle of a large frame asks nobody.

As heads were no longer urgent, standbys went to sending them every 150 ms, and later to [waiting for a poll](standbys.md).

## Measured

`bin/rig sim-tree`, seed 1, the worst time from saved to received at 99% / 100%, in ms.

| Subscribers | Fault | One standby, heads only | Two, and asked |
|---|---|---|---|
| 1,000 | A relay killed and another frozen | 133 to 149 / 134 to 150 | 46 / 46 |
| 5,000 | The same | 121 to 155 / 121 to 156 | 45 / 46 |
| 5,000 | The same for two zone relays | 125 to 170 / 128 to 175 | 42 / 43 |

The left column is the range over three seeds. Real runs are in [the benchmarks](../docs/benchmarks.md).

## At 1,000 children a relay, asking fed an overload

`experiments/stream/run --relays 3 --children 3000`: each relay serves 1,000 and is a standby of the other 2,000. Its
thread is then nearly full, so frames are late, so children ask relays that are just as full.

| | Median second, 99% | Worst | A relay's cores | Mbit/s |
|---|---|---|---|---|
| As first built, two runs | 1,116, 597 ms | 5.7, 5.3 s | 0.91 | 2,019, 2,228 |
| Standbys served in groups of 200 | 986 ms | 5.2 s | 0.96 | 2,110 |
| **No answers from a relay with over 500 children** | 112 ms | 4.1 s | 0.92 | 1,637 |
| Both, as other work started on the machine | 2,689 ms | 7.2 s | 0.86 | 1,290 |

The limit was not enough: the second standby's heads are 6,700 frames a second
that such a relay cannot spare, and children that change parents add to the load. With 700 children the same trial gave
46 and 119 ms. [Silent standbys and a budget](standbys.md) replaced the limit. That work also showed that the trial's
children, who share one JVM, can collapse by themselves, so this table overstates the relay's part.
