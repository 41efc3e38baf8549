# 10 GB on 100 hosts

[The question](harder-target.md#questions-for-more-machines) was whether the swarm and the origins keep their times. The swarm is about as quick as with 20 hosts, but every refresh misses its target.
[The benchmarks](benchmarks-0.4.md#a-table-of-10-gb) have the totals. This was one run of 74d89b33, on 344 cores for 25 minutes.

```sh
ROWS=10000000 benchmarks/machine.sh driver --subscribers 100 --may-lose 1 --subscriber-mbit 200 --patience 8m --script \
  build,publish,steady:10s,build:1,publish:one-wave,build:10,publish:one-wave,wait:5s,rollback+level,rewrite:100,publish:one-wave,rewrite:100,publish
```

| Seconds | Upload | Build | Copy and stage at a majority | Then the fleet | Copies that left the origins |
|---|---|---|---|---|---|
| The first table | 26 | 40 | 44 | 68 | 3.0 |
| 1% | 14 | 6 | 1 | 4 | 3.0 |
| 10% | 12 | 12 | 5 | 13 | 3.0 |
| A rewrite | 26 | 49 | 1 | 160 | 3.0 |
| A second rewrite | 27 | 41 | 31 | Stalled | 3.0 |

- **Five times the hosts cost little.** With 20, release 0.2.0 took 199 s for the first table and 219 for a rewrite. With 100 these took 181 and 238. Hosts sent each other 97% of the bytes.
- The first download began as the build ended, so it took about 112 s, against 104 for the wire. The rewrite has the same bytes, and one host that we looked at switched after 134 s.
  We take the difference for staging on a budget, but did not show it.
- **The upload and the build are the bottleneck.** For a rewrite they take 75 s before the wire's 104 begin, so 150 s is out of reach until they overlap.
  A small build takes over twice as long on eight cores as [on 32](refresh-at-ten-gigabytes.md).
- The leader changed three times during the rewrites' downloads. Twice its link was called lossy or choked. So origins still fill their own links with a table.
- The script's rollback was accepted in 7 s. It then went in waves of 30 s, as the rig has no other way, so its 128 s say nothing of the 2 s target.

## The second rewrite did not fit

Each host held version 5, and version 4 for a rollback: 6.6 GB under a cap of 9.06. It dropped version 4 to stage version 6, but did not get that memory back.
On 86 hosts the stage failed, on most at every try for nearly four minutes. They said so, and kept serving version 5. The origins freed theirs at once.

We inferred that [the scan of a checkpoint held the dropped version](bugs/scan-held-the-version-before.md). A [smaller run](#the-same-story-at-1-gb) points to the checkpoint too, but **our fix did not end the stall.**

We ended the run with `rollback --to 5 --one-wave`, and added that version to the record by hand, so that the final tables could be checked.
The time of a rewrite in waves is therefore not measured.

## The same story at 1 GB

We ran it with a tenth of the rows and of the cap, before the fix (a8b11752) and after it (19dbe433). Three fleets of two hosts shared one machine of 32 cores, each with its own pause between the rewrites.
Each ran once, and passed every check. The machine's host was busy during the later commit's run, so the times do not rank the two.

```sh
bin/rig fleet --network reference --subscribers 2 --relays 1 --rows 1000000 --full-jvms \
  --subscriber-jvm-flag=-XX:ActiveProcessorCount=3 --subscriber-flag=--memory-cap=906MB --script \
  build,publish,build:1,publish:one-wave,build:10,publish:one-wave,rollback+level,wait:8s,rewrite:100,publish:one-wave,wait:$PAUSE,rewrite:100,publish
```

| With pauses of 5, 20 and 40 s | Before the fix | After it |
|---|---|---|
| Hosts whose stage failed at the cap, of two | 1, 1, 1 | **1, 1, 1** |
| Their failed tries | 3, 2, 1 | 4, 2, 1 |
| The first rewrite, in one wave, from accepted to served, s | 11, 7, 7 | 14, 5, 13 |
| The second, in waves with no pause, s | 56, 39, 23 | 56, 39, 27 |
| From the end of such a host's checkpoint to its switch, s | 16, 8, 9 | 5, 5, 10 |

**The stall is the same on both.** We noted when each host's file `checkpoint` changed. By their order, the rollback's checkpoint outlasted the first rewrite, so the host then wrote one of version 5, for 40 to 50 s.
All six hosts that dropped version 4 during that one failed at the cap, and switched soon after it ended. The six that dropped it before or after never failed.

So the stall ends by itself. In proportion it could last eight minutes at 10 GB, which was not run. We do not know what still holds the memory: the fix leaves pages and buckets held by their age, but we did not show that it is those.
