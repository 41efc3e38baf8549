# The baseline

The tag `baseline` is commit `007bcc4cd1f09a76084f823708ca8c9fa1a60d6a`: the first on which both runs
below passed every check. Later commits are timed against it with `bin/rig fleet`, whose flags stay as
they are. All runs are on a 32-core AMD EPYC virtual machine with 128 GB, over loopback.

## 20 subscribers, 1 GB

`bin/rig fleet --subscribers 20 --rows 1000000 --kill-relay`, once, with other work on the machine (load
about 80).

| | |
|---|---|
| Checked | 260,218 changes, 17,034 reads and 20 whole tables; none wrong |
| Freshness, worst second, 99% and 100% | 269 ms; 251 ms in the refresh with the relay killed; 59 ms in the median second |
| First load, 447 MB | `publish` 12.4 s, then 32.7 s to all |
| Sent for it | origins 447 MB, relays 1,606 MB, subscribers 8,250 MB |
| Refresh, 10% of rows, 5.6 MB | `publish` 17.5 s, then 18.0 s to all |
| A subscriber | 19% of a core just after loading; 3.4 GB resident, of which 2.1 GB was dead heap |

## 200 subscribers, 10,000 rows

`bin/rig fleet --subscribers 200 --rows 10000 --kill-relay --steady 10s`, three times on an otherwise idle
machine. No read was wrong.

| Run | Worst second to 99%: first load | Steady | Refresh and relay kill | Subscriber CPU |
|---|---|---|---|---|
| 1 | 4,622 ms | 97 ms | 337 ms | 9.2% |
| 2 | 774 ms | 90 ms | 218 ms | 9.0% |
| 3 | 416 ms | 72 ms | 336 ms | 9.7% |

One earlier try of this, on a machine that other work had driven to a load of 300, missed the 5 s promise:
20 s in the worst second, with no wrong read. The commit before it failed both runs on a row count that
trailed the reads ([faults found](faults-found/replica.md)).

## Since

Timed alternately against it, three runs each. Release 0.1's comparison is in [its benchmarks](benchmarks-0.1.md#against-the-baseline), and [0.4.0's is below](#release-040).

| Commit | Subscribers | Refresh with relay faults, worst second: baseline | That commit | Subscriber CPU |
|---|---|---|---|---|
| `0f75315` | 200, a relay killed | 337, 218, 336 ms | 405, 414, 437 ms | 9.2 to 7.7% |
| `484cab1` | 300, one killed and one frozen | 497, 387, 452 ms | 611, 409, 512 ms | 7.3 to 6.7% |
| `71721c7` | The same | 637, 685, 670 ms | 582, 910, 672 ms | 7.3 to 6.6% |

Less CPU has not bought freshness. On one machine the whole fleet stages at once on the same 32 cores, and the baseline's
own figure moved by half from one host to the next, so this rig may not be able to show a gain below that. In one
of its 300-subscriber runs the baseline broke the 5 s promise during the first load (7.2 s).

## Later comparisons

Worst second for 99% of 100 subscribers, in ms, alternately with the baseline.

| Commit | A refresh with relay faults | The baseline's | Leader killed | The baseline's |
|---|---|---|---|---|
| fcdc3b8 | 80, 120, 122 | 272, 165, 197 | 339, 315, 304 | 865, 634, 780 |
| 0eb8676 | 81, 62, 75 | 231, 253, 196 | 356, 313, 370 | 860, 866, 653 |
| edcf1dc | 90, 64, 56 | 326, 210, 193 | 306, 291, 299 | 779, 682, 836 |

Between edcf1dc and 2846990, the first load of those 100 went from 4.5 to 5.0 s to 5.2 to 6.6, and its worst second from 126 to 595 ms to 109 to 169. That
is the trade that [resting](scheduling.md#resting-in-place-of-niceness) makes. They were not timed against each other.

With 300 subscribers and all roles sharing the cores, the machine was saturated, and the refresh with faults was no better:
1,877, 1,050 and 1,047 ms for the baseline, and 3,305, 1,102 and 941 at commit 9b71a17. The first of those met a busy
host, and reached 5.8 s as its relays returned.

## Release 0.4.0

Commit 7285403b and the baseline ran in turn on an idle machine, three times each, with [the command for 100 subscribers](benchmarks-0.1.md#against-the-baseline).
Each had its own rig and JVM flags, with `-Xmx128m` added to the baseline's `conf/jvm/crowded`. Every run passed every check. Freshness is the worst second for 99%.

| | Baseline | 7285403b |
|---|---|---|
| Steady, ms | 69, 50, 66 | 36, 43, 32 |
| A refresh with a relay killed and another frozen, ms | 202, 144, 194 | 124, 131, 155 |
| Its median second, ms | 65, 65, 58 | **112, 71, 90** |
| The leader killed, ms | 744, 697, 907 | 94, 76, 87 |
| The first load, from accepted to served, s | 4.7, 3.5, 3.6 | **6.5, 6.0, 6.2** |
| Freshness through it, ms | 237, 703, 337 | 253, 415, 166 |
| The refresh, from accepted to served, s | 3.1, 2.8, 3.3 | 2.9, 3.0, 2.8 |
| An origin, % of a core | 114, 112, 149 | 39, 39, 39 |
| A relay, % of a core | 16.7, 16.7, 12.5 | 14.4, 13.7, 14.3 |
| A subscriber, % of a core | 8.3, 8.0, 7.9 | 6.9, 6.9, 7.0 |
| A subscriber's peak memory, MB | 133, 132, 130 | **166, 168, 167** |
| A relay's peak memory, MB | 237, 211, 227 | **318, 318, 326** |

A killed leader costs under an eighth of what it did, and an origin a third. **But the refresh has given back much of its gain.** Commit 2846990 took 61 to 100 ms, about two fifths of the
baseline's time beside it, and this takes two thirds. The two were not timed against each other. The slowest answer to the writer took 87 to 100 ms in this step, against 27 to 30 with 16 subscribers.
So we suspect the origins, which here share their cores and their disk with 100 staging hosts. We did not test that.

## Release 0.5.0

Commit e57f1e15 and the baseline ran in turn in the same way. The baseline's first run was cut off after 130 s, as the machine's own host was very busy. The other five passed every check.

| | Baseline | e57f1e15 |
|---|---|---|
| Steady, ms | 75, 65 | 35, 34, 37 |
| A refresh with a relay killed and another frozen, ms | 267, 152 | **243, 233, 178** |
| Its median second, ms | 56, 63 | 45, 39, 43 |
| The leader killed, ms | 741, 906 | 76, 89, 64 |
| The first load, from accepted to served, s | 4.0, 4.2 | **6.8, 4.0, 7.2** |
| Freshness through it, ms | 296, 261 | **384, 527, 675** |
| The refresh, from accepted to served, s | 2.9, 3.0 | 2.5, 2.8, 2.9 |
| An origin, % of a core | 121, 148 | 37, 43, 40 |
| A relay, % of a core | 15.5, 18.5 | 14.0, 13.6, 13.7 |
| A subscriber, % of a core | 7.5, 8.2 | 7.6, 7.5, 7.7 |

**The refresh's worst second has lost all its gain over the baseline,** though its median second is better than 0.4.0's 71 to 112 ms. That release took 124 to 155 ms at worst, beside a baseline of 144 to 202.
We did not time the two releases against each other with 100 subscribers, and did not trace it. With 16 they are about level.
