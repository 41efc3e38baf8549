# A rewrite in one table's memory

## The problem

Each host needed memory for two tables, to use the second for a minute a night. The manual said that a host without room drops its rows after a random wait.
It did that only when it was stuck at its cap, or the table had shrunk to a quarter: eight hosts with room for 1.2 tables stayed on the old version for all of five minutes.
And nothing bounded how many dropped at once, or told a bidder beforehand.

## Options

Just before a switch any old row may be read, and just after it any new one, so something must give. These ran on the store alone, with 3.1 million rows, 20,000 changes/s and two busy readers, on shared cores
([the experiment](../experiments/switch-in-steps/README.md)).

| Design | Peak, in tables | Read at 99%, µs | Gives up |
|---|---|---|---|
| Beside the old rows | 2.0 | 5.4 to 5.9 | Memory |
| **Drain, drop, load** | 1.02 to 1.07 | Refused for about 4 s | This host, briefly |
| Switch in 64 steps | 1.05 to 1.06 | 5.6 to 7.2 | One version across groups, which is a promise |
| One switch, reading from disk what memory lacks | 1.06 | 130 to 136 | Latency |

## Decisions

| Question | Chosen | Why not the other |
|---|---|---|
| How a host asks | A random number in its reports, which the catalog lists | A call to the origins would need its own routing through relays. A name in the catalog could be an earlier process's permit |
| Where permits live | In the roster, replaced whole by a command with a serial number | In the leader's memory, a new leader must wait out the longest drain. Without the serial, a deposed leader's late command overfills a zone |
| When one is given back | On a report that is later than the one that asked, is ready, and asks no more | A new leader can hold a report from before the request, which looks the same |
| Whether the host still has it | Its catalog lists it, and a tick is under 5 s old | A host that wakes from a long pause would act on a lapsed one |
| When it is ready again | Once it has caught up | At the switch it is as stale as the load was long |
| How a host knows that it must drain | It starts beside the table, and stops once the slope of its memory shows that the rest cannot fit | The manifest does not say which rows are shared. A full try takes all the cap |
| What halts a rollout | Three lapses in a row, with no return between | A count of hosts would halt it for one zone's outage |
| How it shows | As `loading`, with a reason | A new state would reach every dashboard, and mean the same: not ready |

The first try that lacks room is no failure: it adds no problem, and no staleness. Nor does the wait for a permit, or most of a fleet would be stale for an hour a night.

## Measured

`HOSTS=8 ROWS=400000 NOTICE=2 JVM= known-issues/src/test/rollouts/rewrite-in-one-tables-memory.py`: four sidecars and four agents with room for 1.2 tables of 477 MB, `--max-unready 25`, and about 2,000 changes/s.
All shared four cores of a busy machine with the origin, so the times are upper bounds. Memory is `memory_bytes`, sampled every 50 ms.

| One run | Peak, in tables | The process, MB at rest and at most | Unready, s, with 2 of notice | Reads refused, s |
|---|---|---|---|---|
| Sidecars | 1.075 to 1.084 | 822; 866 to 880 | 3.7 to 4.8 | 1.6 to 2.7 |
| Agents | 1.059 to 1.064 | 852 to 862; 899 to 911 | 4.7 to 5.4 | 2.6 to 3.4 |

All eight served the rewrite 35 s after its commit, with never more than the two allowed away, and with right counters.

A table of 70 MB peaks at 1.12 in a sidecar and at its cap in an agent, as the sample needs 8 MiB and each size of row has a slab of its own.

The forecast for a rewrite of small rows counted them as a delta's, which lie in no buckets. It now takes the lesser of that and two whole versions: 320 MB for three million ids, which peaked at 297.

## What failed

The simulator passed at the first try. Real processes then found two faults, both of which left a host unready or outdated for good.

- **The way back was never open for a moving table.** It asked that the disk's log reach the table's position, which held for a stuck table, and on the simulator's instant disk. A canary wrote one checkpoint after another.
  The origins have the missing end of the log, so a checkpoint that their log reaches is enough.
- **An agent could load neither version.** In a shared file a replaced row waits a second for attached readers, also if only a stage held it. A replay of 27,000 changes made more of that garbage than the cap had room for, and so did the way back.
  An emptied table has no reader, so it now frees them at once. This may be why one agent once stayed stuck after a single failed load: `WayBack` then barred a second try for ever. It now tries again after 2 minutes, then 4.

A wrong guess: that the rollout could lose patience after the same ten minutes in which a permit lapses. It went live just before the lapse, so no rollout was ever halted. It waits twenty.

## Three later faults

| Fault | Cause | Mended by | The other way |
|---|---|---|---|
| A build whose hosts a liveness probe stops would be fed the whole fleet | A clean stop took the host off the roster, and its permit with it | It stays listed while it has a permit. That lapses after ten silent minutes | Freeing the place and counting a strike at once. A deploy would then halt a good rollout within seconds |
| A stuck host drained for a chain that overflowed in its replay | Only the origins know how large a version is now | Their answer for shard digests now has the size, and the host asks first. With no answer it tries, as before | Its own growth since that position, which is wrong for changes that replace the other version's rows |
| A host with under about 1.4 tables of room never adopted | With no way back, it needed the cautious estimate to fit | A table of another history stands still, so a checkpoint at its very position is a way back that needs no log | Trusting a closer forecast, with no way back |

Strikes were counted by the leader's decisions. Five hosts that a deploy replaced within 15 s would have been three strikes, ten minutes later. Now all permits that were out at a strike count with it.

## A host that keeps restarting

At first a third restart ended its permit, so that a build which a liveness probe kills would collect three strikes. That put an exception into the promise: the host was still away, and another took its place.

| Option | Why, or why not |
|---|---|
| Free the place ten minutes after it was given | The same exception in other words |
| Keep the place, and count a strike at every third restart | One sick host would halt a rollout that 4,999 have loaded |
| Keep the place, and never halt | A bad build's hosts would restart until an operator came |
| **Keep the place. Halt once hosts wait and all who are away for this rollout keep restarting** | Chosen. A host that is heard is counted, with no exception |

One such host halts a rollout only if no drained host has returned with the version, as nobody must then drain again to go back. A bad build now costs a pool its places once, where it cost them three times.
The price is that one sick host holds up the drains of a pool with one place, as one that hangs always did. `check` names it. Its restarts no longer count as progress, so the waves wait for 20 minutes at most.

## Left

- A deploy or a scale-in that deletes unready hosts first costs their places for ten minutes each. If it takes three in a row, with no host back in between, it halts a good rollout.
- Those three faults are tested in the simulator and by unit tests, and not on real processes.
- Attached readers get no notice through the shared file, only through the agent's `/readyz`.
- A host that waits for a permit keeps the snapshot that it downloaded, so it replays up to an hour of log while it is away.
- The turn to stage has only a unit test. Two tables of 43 MB under one cap of 3.9 tables both drained, as a small table keeps half of the spare room to itself.
- Permits are counted by table. Hosts that hold two tables which are rewritten together can be away twice over.
