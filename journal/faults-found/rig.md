# Faults found by runs of real processes

| Found by | What happened | Cause | Now |
|---|---|---|---|
| `rig faults`, `rot` during a rollout | One changed byte in one subscriber made the fleet drop a good build. The checker saw reads from a version that nobody had published | The subscriber's delta failed its digest because its own base was wrong, and it blamed the version. 120 ms later it served that version from the snapshot, but the origins withdrew it and rolled back | Only a snapshot that mismatches, or a veto, counts against a version |
| `rig fleet`, the final tables | A table's row count was off by one from the rows that reads found | The count in the status was posted just after each step, so it could trail a view | The count belongs to the state that a view pins |
| `rig fleet`, `cut-zone` for 15 s | Subscribers were back 0.4 s after the heal, but the zone's origin only after 11.6 s | Raft kept its dead connection, and waited out TCP's doubling retransmission timer | Connections to a silent peer are renewed; the origin was back in 1.3 s |
| The same run | A wait on `/v1/fleet` saw a stale fleet for those 12 s | The origin that was cut off went on answering from what it last knew | `status` and `check` ask with `?current=true`, which such an origin refuses |

## A scan that met the rig's own rot

One of 200 rounds (seed 2201) failed `whole-states`: a subscriber showed a wrong table. Its scan had begun 111 µs before
the rig noted that it would change a byte in that subscriber, and ran on for over 27 ms, through the change. A scan was
dated by its start, so it fell outside the time allowed for the repair. It is now dated by its end. The time allowed is
no longer: a scan that ends after it must be right, even if it began inside.

Single reads and a sidecar's dumps had the same flaw, though no round met it. A read cannot simply be dated by its end,
as `honest-lag` needs its start. Dating scans by their end had also loosened `repairs`: a scan that began before the rot
and outlasted the time allowed would have counted as proof. So every answer now has both times. A wrong one is excused
only if it *ended* in the time allowed, and a right table proves a repair only if it *began* after that time.

## Rounds of faults with the features of 0.4.0

Seeds 1, 2 and 4 had failed. In the first, the probe looked only when a listener was called, which a sweep does not do. In the second, the rig closed before the last dump.
In the third, its niced commands starved. With those mended, these ran at `--rate 100`, with namespaces and every kind of fault.
All had what is now `--fair-shares`, which is [milder](../changed-tests/soak.md) than the runs that had failed.

| Seed | Flags | Rounds | Changes | Reads | Result |
|---|---|---|---|---|---|
| 1 | `--expiry --slices --changed-only` | 6 | 32,998 | 52,182 | Passed |
| 2 | `--tables --changed-only` | 4 | 60,533 | 79,654 | Passed |
| 4 | `--expiry --slices --tables --changed-only` | 0 | 44,730 | 48,778 | **Gave up**, on three cores that a build shared |
| 4 | The same | 6 | 67,790 | 167,538 | Passed, on eight |
| 10 | `--expiry` | 10 | 38,775 | 64,372 | Passed |
| 9 | `--tables` | 8 | 48,167 | 97,182 | Passed |
| 6 | `--slices` | 8 | 27,266 | 36,076 | Passed |
| 5 | `--attached` | 8 | 44,936 | 45,597 | Passed |
| 7 | All five | 10 | 95,548 | 245,449 | Passed |
| 12 | All five, with TLS | 8 | 71,166 | 191,861 | Passed |

In the run that gave up, two publishes shared the driver's thirteenth of the cores, and took over 90 s. Some changes took 7 s, and no answer was wrong.
In later runs commands had shares of their own, and no optimising compiler. That and the added cores came together, so we cannot say what each gained. Seeds, faults and limits are unchanged.

We then ran them again without `--fair-shares`, at c209474e, on six or seven cores each. Each ran once, and all passed.

| Seed | Flags | Rounds | Changes | Reads |
|---|---|---|---|---|
| 1 | `--expiry --slices --changed-only` | 6 | 24,289 | 49,390 |
| 2 | `--tables --changed-only` | 4 | 31,612 | 59,450 |
| 4 | `--expiry --slices --tables --changed-only` | 6 | 76,173 | 193,385 |
| 5 | `--attached` | 8 | 26,639 | 37,659 |
| 6 | `--slices` | 8 | 26,823 | 34,336 |
| 7 | `--expiry --slices --tables --changed-only --attached` | 10 | 99,579 | 241,825 |
| 9 | `--tables` | 8 | 38,182 | 71,931 |
| 10 | `--expiry` | 10 | 51,602 | 80,810 |

In the simulator, 96 runs passed with chains, expiry, erasure, slices, agents and watchers all on: 36 with old copies, 24 with changes of members, 24 with tables and 12 with rollouts.
