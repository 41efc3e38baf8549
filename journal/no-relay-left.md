# No relay left, and no origin left

With every relay dead, an origin admitted 32 subscribers. All but 96 hosts stayed stale until an operator acted, beside idle origins, and `check` only warned.

## The roofline

| For one child | 2,000 changes/s | 20,000 |
|---|---|---|
| Bytes a second, with TLS and packet headers | 90 KB | 880 KB |
| Children that fill a gigabit; 80% of one | 1,390; 1,110 | 142; 114 |
| Three origins at 80% | 3,330 | 340 |
| 5,000 children need | 3.6 Gbit/s | 35 Gbit/s |

A frame costs the stream's thread [about 28 µs](relay-cost.md). At ten a second, 1,667 children take 47% of it, so the link gives way first.
Two more limits decide the first seconds. The turnstile lets in 400 callers a second, which is 4.2 s for a third of 5,000. And a child that was out for
t seconds needs t seconds of log, uncoded, at nearly twice the bytes: for 1,000 children that is about three seconds of the link.

## Every child, at a longer interval: lost

A longer frame saves frames, but hardly any bytes. Bytes a change, of 91, with no dictionary:

| Changes in a block | 40 | 200 | 2,000 | 8,000 | 80,000 |
|---|---|---|---|---|---|
| zstd 1 | 45.3 | 41.6 | 39.3 | 39.1 | 39.3 |
| zstd 9 | 44.9 | 40.9 | 38.3 | 34.9 | 32.0 |
| zstd 19 | 43.7 | 39.1 | 35.0 | 31.7 | 26.0 |

`experiments/stream/run long-interval 5000 2000` gives the design its best case: level 9, no time to pack, no catching up, and no Raft on the link.

| Interval | An origin needs, Mbit/s | Worst staleness in the first minute |
|---|---|---|
| 100 ms | 1,142 | 7.8 s, and growing |
| 1 s | 1,067 | 5.7 s, and growing |
| 2 s | 1,006 | 4.6 s, and growing |
| 4 s | 975 | 8.0 s |

The only interval that fits the link misses the 5 s. So it gives way at about 4,900 hosts with nothing left for writes, and near a tenth of that at 20,000 changes/s.

## How an origin knows what it can bear

| Signal | Verdict |
|---|---|
| The adapter's speed, or a flag | Not built. Clouds cap links from outside, and nobody sets a flag for a rare day |
| The link's queue in the process | Not built. It shows nothing until the kernel holds 256 KiB a child, which is three seconds |
| Echoes from children | Not built. A child that is short of processor would look like a full link |
| **The age of what TCP has not acknowledged (`SIOCOUTQ`), and how late the loop runs** | Chosen |

Those with no room stay connected. Refused, 2,000 hosts would cost about 1,000 handshakes a second, and would show as silent.

What failed on the way, all in the simulator:

- **Sixteen children catching up at a time.** It was fine for 3,000 subscribers: 99% in 4.4 s. But past the limit, each new try sent long backlogs at once, and the delay shed those that
  were current. Origins that could feed 100 each ended at 17. Catching up now has an allowance that follows the delay.
- **Starting a child once its backlog was queued.** Its bytes then escaped the count: 1.45 MB in 300 ms, on a link of 1.5 MB/s. A child now gets two frames a look.
- **Letting the first sixteen in unpaced.** Children that moved between origins kept those places open, and starved a returning relay in one seed of 15.
- **Keeping the origin as a standby after any use.** After a mere reset it added moves, and so copies, on a slow link. It now stays only after a real outage.
- **Filling the link although stand-ins delivered.** With 5,000 subscribers, 99% had every change in 2.0 s, but the origins swung between 3,250 and 4,380 children, and a message between
  two of them took up to 1.5 s. An origin now backs off at the first delay. That errs the other way, as the figures below show.

One more failed on real processes. On cores that other work had overloaded many times over, an origin with 60 subscribers found its loop late and shed to 16. The stand-ins were as starved, and 46 hosts
passed 5 s, the worst by 7. Sixty children cannot have been the cause, so lateness now counts only from 200 on. That run proves little else, as 58 hosts had passed 5 s while the relays lived. `BusyOriginTest` stalls simulated origins to show the rule; it has not been tried under such load on real ones.

## Stand-ins

| Option | Verdict |
|---|---|
| Stand-ins as parents, with signed ticks and catalogs | Not built. The chain is 64 bits of XXH3, so a signed tick would not cover the batches. Staleness rests on each hop's pongs, so a stand-in could pass an old signed tick off as new. And vetoes need a link to an origin anyway |
| **The child keeps that link, gets the SHA-256 of each stretch over it, and fetches only batches from a stand-in** | Chosen. TLS does the signing, so there is no new key, and it uses the history plane as it was |

The price is an origin's answer to each waiting child every 400 ms, and that these children are about half a second stale.
A stand-in checks only that the caller is a node of the cluster. Grants by table must be added with tables.

## Results

300 real subscribers, three origins and three relays on 32 idle cores, with TLS on the reference network, 2,000 rows and 1,000 changes/s. All relays are killed, and started 20 s later.
The two builds ran in turn. This one had stand-ins, but not yet the last two rules above; no link was full.

```sh
MALLOC_ARENA_MAX=1 taskset -c 0-7 bin/rig fleet --subscribers 300 --relays 3 --zones 3 --rows 2000 --rate 1000 --tls --network reference \
  --stagger 40ms --subscriber-cpus 8-31 --subscriber-jvm-flag=-Xmx40m --subscriber-flag=--read-every=1s --subscriber-flag=--usage-every=5s \
  --fleet-work /dev/shm --patience 2m --script build,publish,steady:15s,kill-relay+kill-relay+kill-relay+wait:20s,heal+level+wait:15s
```

| Worst second, ms | Release 0.3.0 | Now |
|---|---|---|
| The loss, to 99% | Stopped at the limit of 215 s, on a busy host; 26,972; 30,237 | 1,311; 1,268; 1,407 |
| To 100% | 27,577; 30,595 | 1,362; 1,420; 1,514 |
| Saving a write meanwhile | 37; 15 | 19; 20; 28 |
| The relays' return, to 99% | 10,007; 14,348 | 139; 143; 101 |

Every check of the record passed in the three new runs, and nobody reloaded.

Stand-ins on real sockets, once, on full cores and also before those rules: 32 subscribers, one origin, 1,000 changes/s and `cap-origins:10+kill-all-relays+wait:25s`.
The origin shed five times, to 20 or 18. The worst second was 1,632 ms and the median one 691. Saving took up to 139 ms, against 49 before. Every check passed.

Frozen and cut-off relays were tried with three real subscribers in three regions, at 2,000 changes/s. Their stated staleness stayed under 1.2 s, against 0.85 s with the relays up, and none reloaded.

`bin/rig sim-tree`, one seed each:

| | Origins feed; stand-ins | The loss | The return | Worst message between origins |
|---|---|---|---|---|
| `kill-all-relays --subscribers 5000 --seconds 10` | 684; 4,316 | 99% in 870 ms, 100% in 892 ms | 99% in 615 ms, 100% in 642 ms | 7 ms |
| `freeze-all-relays --subscribers 500 --rate 20000 --seconds 6` | 312; 188 | 99% in 1,224 ms, 100% in 1,246 ms | 99% in 569 ms, 100% in 593 ms | 23 ms |

The simulator has no processors and no turnstile. **So 5 s for 5,000 real hosts is not shown:** the turnstile's 4.2 s would leave little to spare.
Nor was a publish or a cold start without relays measured.
Later, [1,000 real hosts at 20,000 changes/s](harder-target.md#a-thousand-hosts) took 2.7 and 1.4 s, and the first line above gave the same 870 ms on e5af2615.

## No origin left

| How a new node finds relays | Verdict |
|---|---|
| Relays' URLs in `--origin`, which worked | Commands share that variable, and relays would vote on which log is the cluster's |
| A name derived from the origins', or multicast | Not built. The first is a guess, and clouds lack the second |
| **`--relay`, asked only when no origin answers** | Chosen. A relay's word never leads a node from the log that it holds |

A node that knows only dead addresses cannot be helped, so the manual and `deploy/` set it.

A host waited 30 s in case something fresher existed. It now serves once its relays say that they are cut off, it has all that they hold, and it has tried every origin itself.
A new and a restarted sidecar were ready in 4 and 5 s, counting their JVMs' start.

Relays follow only earlier ones, so a new relay that ranked first had no parent. It may now follow any relay that is cut off, which drops it once the origins are back.

## `check`

It was critical only below half of the fleet, so 28 stale hosts of 60 were a warning. The alert fires at 1%, but waits a minute, which `check` cannot. It is now critical past a tenth, and at least ten.

## Hosts that no stand-in could feed

A change to the timing of frames made the story of an adoption behind stand-ins fail. It had only just passed, and failed at its second seed with the old timing too.
While downloads filled the origin's link, every stand-in was over 750 ms late, so hosts left each in turn and fell behind what any held. They skipped ahead only once they lacked 2 MiB,
which on that log took minutes, though the link was free again.

| Option | Result |
|---|---|
| Skip after any three failures | Worse: 16 seeds of 16 failed, as the gaps kept the link full |
| That, but only while the link has room | Passed, but where no stand-in is in reach, all hosts took gaps from the origin, and none stayed current |
| The origin sends such a host a frame each round | Too slow: one seed of three passed |
| **Wait longer after each failure. Skip once three stand-ins have answered that they lack the log, and the link has room** | Seeds 1 and 3 are current within 40 s |

Seeds 2 and 4 still have the link full after a minute. The 16 hosts that an origin always feeds take over half of it, and fall behind themselves.

## Connected beforehand

Handshakes alone would take 5,000 hosts 5.7 s, at the 290 a second that an origin manages.

| Option | Verdict |
|---|---|
| An origin as one more standby | Not built. It would send every catalog to every host, and answer 5,000 polls a second for each table |
| Resuming TLS sessions | Not built. A resumed session keeps its first certificate, and the turnstile would still pace the callers |
| **An idle link that has not greeted** | Chosen: `Lifeline`. A parent already answers pings before the greeting, so nothing changes on the wire |

An origin of 0.4.1 counts such links against its limit of children, so hosts open them only once `release-5` is enabled. Their memory at the origin was not measured.

`experiments/stream/run --tls --relays 2 --children 500 --rate 200 --fault all --warm-up 10` has real sockets and one origin, on four busy cores that the children share. It ran twice in turn.
The worst change reached 99% in 4.1 and 3.7 s before, and in **1.9 and 1.4 s** now. With 1,000 children some never came back, before or after: those cores were full, and that trial's children cannot stand in for each other.
**5,000 real hosts were not run.**

## A relay whose link is full

Its children asked their standbys and moved to whichever was ahead, and both sent the same bytes twice. A relay now watches TCP's acknowledgements for eight children, and while they are late it answers no asks and calls itself overloaded.
That uses the interval that frames already state, so hosts of 0.4.1 obey it too.

Simulated, with two relays whose links are a tenth too small for 80 children, for 20 s, on ten seeds each:

| | Moves | The worst lag |
|---|---|---|
| Before | 204 to 214 | 9.5 to 10.0 s |
| Now | 0 to 170 | 1.4 to 2.3 s, where the shortage alone costs 1.4 to 2 |

Feeders are now one relay in 16, so each sends about 48 copies however many there are. Only `CandidatesTest` shows that.
