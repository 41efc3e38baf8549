# Rollouts: what is replicated, and when a wave may start

## The problem

One bad generated file that reaches every server is the classic outage, so a version goes to canaries
first. The rollout must survive a change of leader, and silent nodes must not stop it. These pull against
each other: a new leader has heard from nobody, and a canary that the build has killed is silent too.

## What is replicated

Raft holds only the position in the rollout: version, canaries, step, held, paused. Every timer is in the
leader's memory, on its monotonic clock. A new leader starts them afresh, which can only delay a wave.

The alternative, a start time for each wave in Raft, was not built. It needs wall clocks, and a new leader
whose clock is an hour ahead would find every interval over and skip the canaries' soak.

Commands name the version and step that they expect, so one that is applied twice changes nothing. The
story tests apply every command twice, and compare with a second member restored from a snapshot.

## Silent canaries

| Rule | Result with a build that kills each host it reaches, 200 simulated subscribers |
|---|---|
| Replace a silent canary; soak while all canaries that are heard serve the version | All 200 killed |
| The same, with the soak restarted by each replacement, and at most four rounds | At most 8 killed; no wave starts |

The first rule was the original one, and looked safe. A dead canary's last report says that it serves the
version, and stays valid for 5 seconds. Its replacement had switched by the next look, so the condition
held for the whole interval though no host had lived through it. The test was written for a different
worry, that replacements would eat the fleet 1% at a time; it found this faster way.

With the whole fleet silent the rollout waits for a canary, without limit. Going on after a timeout would
release an untried build to everyone at the end of a partition. The price is that `get` and `export` show the
old version meanwhile.

`publish --wait` used to exit 0 here, on the ground that no live subscriber lacked the version. A pipeline reads
that as "the fleet has it". It now exits 1 after 30 s of hearing nobody. Waiting out `--timeout` would be as true, but
that is six hours, and failing at once would fail on every restart of the relays.

A wave interval shorter than 5 seconds cannot notice a dead canary at all. That suits only local clusters.

## After a veto

Versions never go back within a process, so canaries cannot simply return to the old number. The leader
publishes the live table again under a new one, for everyone at once. A veto cannot halt that version:
halting would start another, without end, and leave the canaries on the bad table.

A halted version's deltas leave the catalog at once, and a version that was rolled back from is never a step
in a chain of deltas, because a subscriber serves each step briefly.

The first rule halted on any rejection. Fault runs showed one subscriber with a rotten byte failing a delta,
loading the snapshot instead, and still withdrawing a good build from everyone. A rejection from a node that
serves the version is now ignored.

## Which version is "previous"

Taking the version before the *live* one makes `publish; rollback` depend on how far the rollout has come:
it could go back two nights. It is the newest version before the last published one that was not stopped,
whatever the timing.

## Waves

10%, 40%, 70% and 100%. With the default 30 seconds that is 2 minutes of waiting. These shares are a judgement,
not a measured optimum. A wave that reaches nobody new is not waited for, which matters only in small fleets.

With no interval at all, a 10% refresh of 1 GB still took 31 s. The guess was slow reports and polling. They
come to about 0.3 s a wave; the rest was five stagings in a row, as a subscriber began only when its wave did. A wave that
staged for longer than the interval also had no time in service before the next began.

Now the next wave stages while the present one runs, and waits level with the table. Three stagings in a row are
left: the canaries', and two pairs of waves. Up to 60% of the fleet stages at once, where it was 30%.

| 12 subscribers, 200 MB, 10% edited, no interval | From accepted until all serve it, s |
|---|---|
| Each stages in its own wave | 9.2, 7.0, 6.2, 6.6 |
| One wave ahead | 4.0, 3.6, 3.9, 3.0 |
| A single wave, in the same two runs | 2.0 and 2.5 |

That is `bin/rig fleet --network reference --subscribers 12 --relays 1 --rows 200000` with a script of
`build:10,publish` steps, on four cores of a busy machine. Its `publish` steps were 15 to 60% slower in the
first row's run too, so part of that gap may be noise.

Staging everywhere during the download would leave only the switches. It was not built: staging is when a subscriber's
memory peaks, and a build that does not fit would then hit every host before any canary had shown it. For the same
reason nobody stages ahead until the canaries serve the version. The host's review stays in its own wave, so a veto halts the
rollout as it did.

## Ten gigabytes, every row changed

First estimated. These parts were measured at 1 GB, six times on a busy machine, with one origin and two subscribers on the reference network
(`--full-jvms`, `rewrite:100,publish`), and are multiplied by ten.

| Part | At 1 GB, s | At 10 GB, s |
|---|---|---|
| `publish`, without a copy to other origins | 10.2 to 11.6 in four; 18.3 and 18.8 | 110 to 190, and 40 or more for the copy |
| The download, while the canaries stage | 19.5 to 22.7 | 200 to 230 |
| The canaries' interval | | 30 |
| Staging at half a core, twice in a row | 5.4, 7.4, 7.9, 8.1, 12.0 and 14.2 each | 110 to 280 |
| The last wave's start | | 30 |
| In all | | 520 to 800 |

The medians add up to about 580 s, so it fits 10 minutes with nothing to spare, and the worse runs do not. Staging
each wave in turn would add about 130 s.

We then ran it, with three subscribers on machines of their own: `publish` 126 s, the canary 195 s, its interval 30, and one staging of 170 to 185 s.
That is 540 s, and three subscribers have only one pair of waves. A fleet has a second, so about 750 s: the target is missed. Staging cost 8 s of
processor a GB there, of which first touches of memory are about 3. Letting everybody stage once the canaries have passed would give about 625 s.
That still misses, and would bring the whole fleet's peak of memory at one moment. [The waves now overlap](#waves-that-overlap) instead.

The origins sent 445 MB for such a rewrite of a 445 MB snapshot. They used to send a delta of nearly that size too,
since relays fetch everything on offer; one over two thirds of the snapshot is no longer kept.

## Waves that overlap

### Staging is work, not waiting

17 s a GB at half a core looked like a fault in the pacing, so we counted what `Pacer` charged. One run with 2.2 GB, every row changed,
for a subscriber that had finished its download:

| Of the first 9.0 s (it took 10) | Seconds |
|---|---|
| Workers running | 3.4 |
| The stream's thread running | 0.8 |
| The rest that half a core asks for those | 4.2 |
| Rest for having waited for a core | 0.5 |
| Budget left unused | 0.1 |

That is 2.1 s of processor a GB, a quarter of the 10 GB run's. The canary beside it took 3.7. By `perf`, the largest part of both was the kernel
clearing pages at their first touch, which depends on the host. With the machine busier, staging 1.1 GB took about 9 to 15 s. So there was no wait
to remove, and no figure that holds on every host. The design has to stop paying for staging twice.

### Options

Times are from the 10 GB run's parts; all but the first and last are by arithmetic.

| Option | Seconds | Verdict |
|---|---|---|
| One wave ahead | 751 | The miss |
| All stage once the canaries have passed | About 600 | Every host reaches its peak of memory at one moment |
| Later waves trail the canaries' staging | About 440 | When a canary dies at its peak, all others are nearly there |
| Waves start by the clock, switched or not | About 600 | All are released before the first serves, and `rollout pause` then stops nothing |
| Each subscriber delays its staging by its own timer | About 600 | It knows neither the interval nor of a pause, and nobody can call it back |
| **The leader widens who stages, and can narrow it again** | 573 | Chosen: `EarlyStaging`, with [these rules](../docs/internals/details/rollouts.md#staging-ahead) |

Switching follows the same rules as before. The first wave now stages during the canaries' interval, which also parts its switch from the
second's: they used to come together whenever staging outlasted an interval.

The price is that for about two minutes of such a refresh, every host stages at once, each within its budget. They reach any given point of it in four
groups, at least 15 s apart, and silence shows in 5. A call-back is not a halt: silent nodes still stop nothing, so a build that spares the canaries and kills
the rest still goes through the fleet, as it did. A new leader does not know that harm was seen, and may widen again. Hosts that differ much in speed blur the groups.

### The formats stayed

Subscribers must learn one more number. A catalog of format 2 would be refused by released relays and subscribers, which are upgraded after the origins. Parents
would have to keep an encoding for each child's release, and so would `/v1/catalog` and the Raft snapshot. So the number travels in the share, which is a double
with five values: the percent is taken off as billionths. It is taken off, not added, as a released subscriber stages ahead once the share is above 0.

More steps in `Wave` would make released and new origins disagree about the step. The new command touches only this number. A released origin
refuses it and stays in step, and cannot call anybody back if it leads; but by the order of upgrade no subscriber heeds the number yet.

### Real processes

Three pairs each, alternately, with everything on four cores of a busy machine. Every answer was right.

| | Canary, s | From accepted until all serve it, s | Worst freshness meanwhile, 100%, ms |
|---|---|---|---|
| Slow staging, one wave ahead | 36, 31, 31 | 127, 120, 113 | 97, 106, 74 |
| Slow staging, overlapping | 26, 27, 29 | 77, 75, 88 | 62, 62, 123 |
| 1.1 GB at half a core, one wave ahead | 23, 27, 26 | 51, 57, 59 | 128, 96, 116 |
| 1.1 GB at half a core, overlapping | 24, 23, 26 | 50, 50, 50 | 178, 75, 81 |

In the first two rows a twentieth of a core makes a small table take three intervals to stage, and version 4 puts the six names in the canaries and all four waves. Other
work on those cores slowed the first two older runs more than the newer, as their canaries show; from the canary's switch, the times are 91, 89 and 82 s against 51, 48 and 59.
In the last two rows staging is only two or three times the least gap of 5 s, so there is little to overlap.

```sh
bin/rig fleet --network reference --tls --full-jvms --origins 1 --relays 1 --subscribers 6 --rows 200000 --rate 500 \
  --wave-interval 10s --subscriber-flag=--staging-cores=0.05 --patience 10m --script \
  build,publish,build:0.1,publish:one-wave,build:0.1,publish:one-wave,rewrite:100,publish,steady:3s
bin/rig fleet --network reference --tls --full-jvms --origins 1 --relays 1 --subscribers 4 --rows 1000000 \
  --wave-interval 3s --patience 10m --script build,publish,rewrite:100,publish,steady:3s
```

### A simulated fleet

`bin/test -pl server -am -Dtest=RefreshTimeBenchmark` runs the leader's real decisions, with default waves, for 5,000 pretend subscribers in steps of a second. It
writes to `server/target/surefire-reports`. Its parts are those of the one 10 GB run above, which was not repeated. Seconds from the start of `publish` until all serve it:

| Parts | One wave ahead | Overlapping |
|---|---|---|
| **As measured**: `publish` 126, the canaries' download 195, staging 170 to 185 | 751 | **573** |
| `-Ddownload=210`: 1.18 times the wire bound, as 20 subscribers took with 1 GB | 766 | 588 |
| `-Dstaging.fastest=100 -Dstaging.slowest=220`: uneven hosts | 833 | 627 |
| `-Dstaging.fastest=45 -Dstaging.slowest=55`: the quickest staging seen, scaled up | 491 | 452 |

The total is about `publish`, the download, the slowest host's staging and two intervals. The target holds with 27 s to spare, and is missed if that host is much slower.
