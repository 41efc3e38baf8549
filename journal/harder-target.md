# The harder target

A change to a quiet table must reach 99% of the running hosts within 250 ms plus the distance, while a large one is rewritten, a relay dies and a fifth of the fleet starts cold.
The rig could run one table over many machines, or script faults on one. [`rig harder`](../docs/internals/testing.md#many-tables-in-three-regions) does both, for many tables.

## Options

| | Judgement |
|---|---|
| Extend the audit of tables | It has every feature, but saves a few hundred changes a second, on one machine |
| One more script of `rig fleet` | A run on separate machines would share no code with its rehearsal |
| Fixed times, as in `rig peers` | Each load's length must be guessed, and machines idle through the margin |
| Faults on hearing of a version, as in `rig monitor` | A region's machines would die at different moments, and each fault needs a publish |
| **The driver writes each fault's time to one more table** | Chosen. It needs no new protocol, but wall clocks that agree |

Each table has its own driver, traces and model, so the checks are unchanged. A slice may lack the row that ends a run, so the quiet table ends last, for all.

## Rehearsals

Five origins, six relays and six hosts shared nine cores with other work, with TLS and no optimising compiler. These are single runs, and no benchmark.
The times are the worst second's, in ms, in the worst region.

| Round trip; rows; changes/s | The quiet table: steady | In the rewrite | Any table: no relays | The leader's region lost |
|---|---|---|---|---|
| None; 2,000; 200, at a load average of 300 | 208 | **837**, against 250 | 695 | 463 |
| 70 ms; 20,000; 4,000, at 20 to 90 | 244 | 319, against 355 | 367 | 787 |

No answer was wrong, and nobody reloaded the large table. In both, two hosts had the rewrite before its faults came, as the table is so small.

- The second run failed `fresh` once, with 20 s for a change to `caps` as its writes ended. We take that for the rig's error: a thinned trace assumes a steady rate, and only sweeps were left to fill the last stride. That table's trace is now exact.
- A first try met an origin's crash as a link became a tripwire, which c1827a8c had just mended.
- Another starved, with every node in one session and so one share of the cores. Each now has its own.

## On 32 cores

Fifteen hosts, ten tables, 100,000 rows, 20,000 changes/s and 70 ms, once. No answer was wrong and nobody reloaded. The quiet table took 394 to 515 ms in the rewrite, a miss.
The cores were 93% busy in that second, and later their host took up to a quarter of them.

**Saving fell 39 s behind for the large table,** and for no other. The leader shrinks its window of uncommitted bytes when a commit takes 20 ms longer than the quickest.
Busy cores do that as a full link does, so the window sat at its floor of 128 KiB. Over 70 ms that is under 1.8 MB/s, and the load is 2.

| Option | Judgement |
|---|---|
| A higher floor for all | On a slow link in one region, every table would wait behind it |
| A floor that follows the quickest commit | On a slow link that includes the queue, so the floor would raise itself |
| **A floor that follows the distance, which Raft's pulses measure** | Chosen. Between regions it assumes about 50 Mbit/s to each follower |

In the simulator, with up to 30 ms of jitter each way, saving 15 MB took 16.8 s before and 6.3 s after.

## Questions for more machines

A host takes 0.37 of a core and 500 MB at this rate, so 32 cores hold a few dozen. A host of 10 GB takes 6 GB, so 125 GB hold under twenty.

1. **Does the target hold with 1,000 real hosts on a small table?** Then, with every relay lost, are 99% current in 5 s, and with the leader's region lost, in 2 s?
   Only that many fill the origins' links and turnstiles, and need stand-ins. The least that gives each host a core is 120 machines of 8,
   with five origins of 8, a driver of 8, and 15 relays of 4 to keep their gigabit links under 60%.
2. **Do the swarm and the origins keep their times with 10 GB on 100 hosts,** on the reference network? Each host needs its own capped link, so its own machine,
   with room for two versions. Three origins have 8 cores each.

The second has [its own entry](hundred-hosts.md).

## A thousand hosts

Release 0.4.0 ran [`bin/rig harder`](../docs/internals/testing.md#many-tables-in-three-regions) twice with 1,000 hosts, ten tables and 20,000 changes/s, in three regions 70 ms apart.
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

Each run took about 1,070 cores for 12 minutes. The first was of e5af2615, and the second of 8919a637.

```sh
bin/rig harder --here ... --hosts 1000 --rows 100000 --rate 20000 --steady 20s --origin-flag=--wave-interval=5s \
  --subscriber-flag=--read-every=2s --subscriber-flag=--usage-every=2s --may-lose 100 --patience 6m   # at first 10 and 4m
```

**The first run missed, in the region whose relay died:** in 15 seconds of 185, by up to 539 ms. Saving took under 100 ms in all of them, so the window's new floor held.

We had sized the relays too tightly. A host takes 7.3 Mbit/s, so the four that were left needed 61% of their links on average. They sent 70 to 100%, of which tables were about a twentieth.
Every 10 to 30 s a link filled. Its children then asked both standbys, whose budgets were for each table, and moved to whichever was ahead.

| | First run | Second run |
|---|---|---|
| Relays left in that region | 4 | 5 |
| A standby's budget for large answers | For each table | One for all |
| Moves to a relay that is ahead | 37,800 in 150 s | 226 in 120 s |
| The quiet table's worst second, ms | 894 | 252 |

The second run also had a quicker replay and other machines, so each change's share is unknown. The relay alone probably sufficed: in the first run, the two regions that kept five met the target.
Nothing yet keeps children from moving to a relay whose link is full.

**Cold hosts are the next limit.** In the first run, about a quarter of the machines were saturated under a load that left others 60% idle. Over 50 cold hosts were still loading after two minutes, and the driver was going to give up.
We put the last two faults into the timetable by hand, so they struck while those hosts caught up. No whole table was compared. Of 2.1 million reads, 15,830 came after the driver's record had ended and cannot be judged; the rest were right.

We first guessed that the origins had cut no fresh snapshot. They had. But a host that starts in a rollout loads the old version, and when its wave comes it replays the log on both.
In the second run the last host served the rewrite after 157 s. A table that nobody reads yet could stop at the new snapshot's position. That helps only while it is short of it, and was not built.

The second run passed every check. Its report has 3.7 s for the row that ends the run, which we take for the rig's doing: a host whose slice lacks that row looks only at its next read.

## The full size

The simulator has the stream alone: one table, three origins in one region, and no processors. Each line is one seed of `bin/rig sim-tree`, from saved to 99%.

| Flags | Result |
|---|---|
| `--subscribers 20000 --window-kib 1` | 24 ms, with a relay killed and another frozen at each level. Status brings an origin 1.1 MB/s |
| `--subscribers 5000 --rate 20000 --per-relay 50 --window-kib 8` | 38 ms |
| `--subscribers 200 --rate 20000 --per-relay 1 --window-kib 8`: the relays of 10,000 hosts | 37 ms |
| The same with 400: those of 20,000 | **282 ms after one healthy second,** and then ever later |
| `kill-all-relays --subscribers 5000 --seconds 10` | 870 ms |
| `kill-all-relays --subscribers 3000 --rate 20000 --per-relay 50 --window-kib 2500 --seconds 15` | **36% are within a second after 5 s,** and 70% after 14, where we stopped it. The origins' links are full |
| `kill-all-relays --subscribers 20000 --window-kib 250` | No result. In a heap of 13 GB, the outage's first second had not ended after seven minutes |

What gives way at 20,000 changes/s on gigabit links, in order:

| From about | What | How we know |
|---|---|---|
| 3,000 hosts | **With every relay lost, the 5 s.** An origin let in 290 hosts a second, and a third of the fleet turns to a region's lone origin. For 5,000 that is 5.7 s, before they catch up | Measured at 1,000, and extended |
| 5,000 | In that outage, five origins' links | The simulator, at 1,000 hosts an origin |
| 14,000 in a region with two origins and three zones; 7,000 in another | The feeders' links. Each relay takes three copies, so six feeders carry 270 relays of 50 hosts, and three half that | Arithmetic; the simulator for six |

So by this reckoning the target itself holds for 5,000 hosts, with 100 relays, and is at its edge for 20,000 in three regions. The loss of every relay gives way first.

The tables' size costs time and memory. These extend [the run of 10 GB](hundred-hosts.md) in a straight line, and none was measured:

| | |
|---|---|
| An origin with 400 GB | 135 GB of memory, and a third of a table's text more for a rewrite |
| A rewrite of 100 GB | 13 minutes until it is accepted |
| A cold host with 40 GB | 7 minutes of download, and then 8 million changes to replay |
| Five deploys a day | They need agents, as an embedded host loads its tables again |

## Not shown

This is as of 0.4.0. [Later runs](at-real-size.md) had the real sizes.

Large tables and a large fleet together. The region is killed and not cut off, its writers live on, and each region is one zone. No packets were dropped on purpose, and hosts' links were not capped.
The cold hosts had machines of their own. Only Java readers attach. Far hosts' times are placed by round trips, which assumes that both ways are equally long.
