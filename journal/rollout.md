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
reason nobody stages ahead until the canaries have passed. The host's review stays in its own wave, so a veto halts the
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
That still misses, and would bring the whole fleet's peak of memory at one moment, so we left it.

The origins sent 445 MB for such a rewrite of a 445 MB snapshot. They used to send a delta of nearly that size too,
since relays fetch everything on offer; one over two thirds of the snapshot is no longer kept.
