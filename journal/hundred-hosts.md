# 10 GB on 100 hosts

[The question](harder-target.md#questions-for-more-machines) was whether the swarm and the origins keep their times. The swarm is about as quick as with 20 hosts, but every refresh misses its target.
[The benchmarks](../docs/benchmarks.md#a-table-of-10-gb) have the totals. This was one run of 74d89b33, on 344 cores for 25 minutes.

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

[An open scan held the dropped version](bugs/scan-held-the-version-before.md), which is now mended. That these hosts were writing a checkpoint is inferred, and the run was not repeated.

We ended the run with `rollback --to 5 --one-wave`, and added that version to the record by hand, so that the final tables could be checked.
The time of a rewrite in waves is therefore not measured.
