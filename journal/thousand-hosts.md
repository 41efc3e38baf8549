# A thousand hosts

**A rewrite of 1 GB reached half of 1,000 hosts in 24 s, 90% in 26 and the last in 33. The limit is 13, and the target of 27 is missed.** On the same machines the code from before took 28, 31 and 40.
The worst second's freshness did not gain: 332 ms against 267, where the target is 150. Both misses come from hosts' machines that are out of cores.

*Before* is 88e4b557, and *after* is 2790dce0. Each figure is one run, with TLS, on virtual machines whose traffic crosses tunnels that use their cores.
**The machines decide more than the code does.** The code from before took 67 s on one set and 40 on another, 45 minutes later. Only runs on one set are compared here.

## The questions for many machines

1. **Where does the time of the brief's rig go on today's code?** That is 1,000 hosts of 1 GB, through a rewrite, the death of the busiest relay and a killed leader.
   One machine holds about thirty such hosts, and shows neither a relay with a hundred children nor a swarm's tail. The least that keeps the last run's two thirds of a core for each host is 84 machines of 8.
   A rehearsal on two such machines comes first.
2. **What do the changes that follow from it gain there?** The same run, on the same number of machines.
3. **What do real hosts of ten tables cost an origin, and where does that go?** One machine holds about a hundred such hosts, whose cost is lost in that of 20,000 changes a second.
   1,008 hosts on 42 machines give a profile, and rehearse the next question.
4. **With 5,000 such hosts, do the origins outlast the loss of every relay, and what do the hosts cost them?** That outage has shown only at this size, which takes 210 machines. It runs once, as hard as the last time.
5. **Is the tail of a 10 GB rewrite on slow machines gone?** One machine has no slow neighbours, and the disk for six such hosts. 24 hosts on six machines, of which one is held to three of its cores, are enough.

## The brief's rig

Twelve hosts shared a machine of 8 cores and 2,400 Mbit/s, in three zones, each with `-XX:ActiveProcessorCount=2`. Three origins had 8 cores, nine relays 4, and each a link of 1 Gbit/s.

```sh
ROWS=1000000 FAULTS="busiest:kill:2:3 leader:kill:2:7" benchmarks/machine.sh driver --subscribers 1000 --may-lose 24 --subscriber-mbit 200 \
  --script build,publish,steady:25s,rewrite:100,publish:one-wave,steady:15s
```

**The limit.** The table is 264 MB on the wire, which takes 10.6 s at 200 Mbit/s. No chunk is whole before the upload ends, which takes 2 s at 1 Gbit/s. That gives about **13 s**.
A machine's cores give a limit of the same size: a host's share is two thirds of a core, so 9 s of processor and the tunnels' 1.5 take 16 s.

| A rewrite, seconds from the start of `publish`: half; 90%; last | Before, slow machines | Before | After |
|---|---|---|---|
| Download begun | 9.2; 9.6; 10.4 | 6.5; 6.9; 7.2 | 6.5; 6.9; 7.3 |
| Committed | 17.8 | 12.2 | 10.7 |
| Download ended | 36.3; 38.5; 45.9 | 21.4; 22.2; 25.1 | 19.9; 20.5; 22.9 |
| **Serving** | 47.6; 55.7; **67.1** | 27.5; 31.0; **40.2** | 23.7; 26.1; **32.7** |
| The long tail | 11.4 | 9.2 | 6.6 |
| The last, over the limit | 5.2 x | 3.1 x | 2.5 x |
| The first load, serving | 56.9; 63.6; 74.7 | 29.8; 33.0; 38.0 | 28.3; 30.6; 37.1 |

| A host's mean seconds in the rewrite, until 90% served | Before, slow machines | Before | After |
|---|---|---|---|
| Waiting for the upload and the build | 8.1 | 5.4 | 5.4 |
| Receiving at its link's speed | 11.1 | 10.7 | 10.6 |
| Waiting for chunks, with room on its link | 17.3 | 5.4 | 3.9 |
| With every chunk, computing | 6.0 | 3.2 | 2.1 |
| With every chunk, awaiting a core, its budget or the disk | 5.8 | 3.1 | 1.7 |
| Serving it | 7.4 | 3.3 | 2.3 |

| Why the last were last: the first 90%; the last 10% | Before, slow machines | Before | After |
|---|---|---|---|
| Download, s | 26.9; 31.1 | 14.9; 15.4 | 13.4; 13.6 |
| From there to the switch, s | 11.4; 19.8 | 6.0; 11.4 | 3.6; 7.4 |
| Processor, s | 20.4; 26.7 | 10.8; 14.6 | 8.9; 11.9 |
| Sent to peers, MB | 295; 95 | 289; 101 | 288; 102 |
| Its machine's cores busy, % | 89; 91 | 85; 88 | 86; 91 |

In each run the last eight hosts were all on one machine, where the same work took a third more processor time or worse.

| One request | Before, slow machines | Before | After |
|---|---|---|---|
| Freshness in the rewrite's worst second: to 99%; to all, ms | 767; 1,517 | 267; 786 | 332; 923 |
| The same in its median second | 121; 292 | 65; 103 | 65; 126 |
| A change to one host: typical; the slowest 1%, ms | 29; 127 | 21; 60 | 20; 57 |
| A read, ms | 0.115; 1.01 | 0.092; 0.61 | 0.088; 0.55 |
| A read within a second of its host's switch, ms | 0.114; 1.03 | 0.087; 0.65 | 0.084; 0.60 |

Every check passed in all three, on 3.3 million reads and 3,000 whole tables. The relay that died had 128 children each time. In the second, a leader handed over with no fault in the first load, as its link seemed choked.

**The worst second came before both faults,** at the commit. A thread on the median machine then waited 476 ms a second for a core. Neither the dead relay nor the dead leader made a worse one.

In the first run's 28 s of download, a sampled host used 13.6 s of processor:

| Threads | User; kernel, s |
|---|---|
| The stream's, which also stages. At rest it takes 1.7 in that time | 3.2; 0.9 |
| Peers and TLS | 2.3; 0.7 |
| The compilers | 2.7; 0.2 |
| Hashing and writing chunks | 0.7; 1.6 |
| The tunnels, for each host, beside those | 0.3; 1.2 |

For the next 22 s its machine was 45% idle, while each host staged at a third of a core. [The cost of a load](cost-of-a-load.md) has what was changed for that, and each change's gain.

### What stands in the way

- **Processor time.** A host still takes 8.9 s, on machines that are 86% busy. It is spread over compiling, TLS, the kernel's new pages and staging, with no one place to cut.
- **The slowest machine.** Nobody can stage for a host, so the last is as slow as the slowest of 84 machines.
- **6.5 s pass before the download begins,** where the wire needs 2. The command starts a JVM and parses a gigabyte of JSON, and the builder then makes its first chunks. That was not worked on.
- **Freshness follows the machine's queue for cores.** To protect it, hosts would have to load more slowly. [Resting threads](scheduling.md#resting-in-place-of-niceness) did that, and made loads several times as long.

### A wrong guess

A rehearsal with 24 hosts took 38 s before and 19 after, and we took that for the gain. But the driver, whose code had not changed, had also become twice as quick: the machines were others.
So the code from before was run again on the second set, after the new code. That order favours the old, whose machines had already touched their memory.

## The tail at 10 GB

Four hosts shared a machine of 8 cores and 800 Mbit/s. Those of one machine in six were held to three cores, as the slowest machines of [the large run](where-the-time-goes.md) had lost half of theirs.
The busiest relay and the leader were killed in the download. Both commits ran on the same machines, the newer first, and every check passed.

| A rewrite on 24 hosts, s | Before | After | Target |
|---|---|---|---|
| Download begun: half; last | 28.5; 29.4 | 30.2; 31.5 | |
| Committed | 76.3 | 77.4 | |
| Download ended: half; last | 110.5; 118.7 | 111.8; 123.1 | |
| Serving: half | 113.4 | 112.8 | |
| Serving: 90%; last. Both are on the slow machine | 158.6; 158.9 | 140.5; 147.8 | 140; 160 |
| From the download's end to the switch: the first 90%; the rest | 4.9; 48.8 | 3.0; 33.5 | |
| Processor: the first 90%; the rest | 53.6; 73.8 | 55.9; 61.8 | |

Hosts now begin at second 30, where the large run's began at 75. The tail is still the slow machine, but about 35 s long and not 135.
**This is easier than the large run, and does not show that its target is met.** A machine's hosts traded chunks without crossing its link, so the download took 82 s where the wire needs 100, and the relays sent over a third of all bytes.

A build's own origin now loads it before the others. That cost under 0.1 s here, as it had finished while the copies were made. In the first load, the leader's own load then took 8 s more before the commit, which the download hid.

## Hosts of ten tables

[The many-table run](at-real-size.md#five-thousand-hosts) ran twice with 1,008 hosts and six relays, **on different machines, of which the second were about twice as fast.** So the two columns show no gain of the code. [The cost of a fleet](cost-of-a-fleet.md) has those.

| | Before, slow machines | After |
|---|---|---|
| An origin: at rest; with no relay, cores | 1.6; 3.1 | 0.9; 1.3 |
| A host at rest, % of a core | 20 | 13 |
| The quiet table in the rewrite, by region, ms | 1,181; 1,136; 1,234 | 230; 371; 248 |
| No relay: the busiest table to 99%; its slowest write, ms | 2,857; 168 | 1,027; 100 |
| Elections with no fault, or with no relay | None | None |
| Checks | No wrong answer. **The 5 s were broken** in 15 seconds as traffic began, at up to 8.6 s | All passed |

The first run's machines were 99% busy as 24 cold JVMs on each began to apply changes. A profile of such a host, with no optimising compiler, is flat: applying changes has a fifth, and the ten tables' housekeeping, the shared connection and waking threads most of the rest. Nothing was changed for it.

## Five thousand hosts

This is the run of [the last time](at-real-size.md#five-thousand-hosts), with the same flags and numbers of machines, on 5e7cfec7. Relays had four cores. **Every check passed,** on 10 million reads and 50,000 whole tables.
Its machines were quick ones: a host took 13% of a core, against 15 then, and under 3% of their cores were stolen at rest. So not all of the gain is the code's.

| To 99% of a region, in the worst second | Then | Now | Target |
|---|---|---|---|
| Every relay lost | 31 to 53 s | 1.5 to 2.3 s | 3 s: met |
| The slowest write to the busiest table; elections | 44 s; many | 117 ms; none | 250 ms; none: met |
| The quiet table in the rewrite | 1.0 to 2.2 s | 825 to 850 ms | 355 ms: **missed** |
| The leader's region lost | 1.7 s | 1.3 s | 2 s: met |
| An origin with no fault, % of a core | 377 | 148 | |
| What the hosts add to that | 230 | About 75, from the 87 of 1,008 hosts | 25: **missed** |

### What stands in the way

- **A stall of the leader.** In the rewrite's worst second it stood still for 339 ms, while the busiest origin's machine was 83% busy. It was replaced, and a write to the large table waited 575 ms. With 1,008 hosts and no such stall, the quiet table took 230 to 371 ms. The stall's cause was not traced.
- **The origins' collector.** It took 0.04 of a core at rest with 1,008 hosts. With 5,000 it took 0.2 before the rewrite, 0.8 after it, and 1.3 of 3.2 cores with no relay. Most of that was the old generation.
  We guess that 50,000 kept reports fill most of `HeapTarget`, which takes no account of the fleet, so that ZGC never rests. [The generator](cost-of-a-fleet.md) did not show it. Try a target that follows the live heap first.
- **The rewrite took 75 s after its commit to reach all,** for 3 MB a host. Hosts had their chunks within 21 s of the start, and then waited 35 s on machines that were half idle. That run has waves of 5 s, and a fifth of its hosts start cold. We did not trace which wave waited for whom.

All the runs of this page took 752 core-hours, of which this one took 403.
