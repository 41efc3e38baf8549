# What epochs, numbered fields and stand-ins cost the main job

`bin/rig fleet --subscribers 16 --tls --kill-relay --freeze-relay --kill-leader`, with the fleet's data in memory, on 32 cores.
86c4e4f4 and d2686558 ran in turn, three times each. Every check passed.

| | 86c4e4f4 | d2686558 |
|---|---|---|
| The worst second for 99%, ms | 144, 148, 141 | 151, 171, 167 |
| The median second, ms | 36, 32, 33 | 32, 34, 33 |
| An origin, % of a core | 49, 43, 48 | 48, 54, 50 |
| A subscriber, % of a core | 7.3, 6.8, 7.5 | 7.1, 7.8, 7.3 |
| A 10% refresh, s | 4.6, 4.3, 5.2 | 4.6, 4.8, 4.6 |

The worst second is about 20 ms longer. We have not profiled it. One suspect is that each election now sends the fleet a catalog, ahead of the new epoch's ticks.

## With tables, chains, slices, expiry and regions

357d3ec4 against 0.3.0, in turn on an idle machine of 32 cores: `bin/rig fleet --subscribers 16 --tls --kill-relay --freeze-relay --kill-leader`. Every run passed its checks.

| | 0.3.0 | Now |
|---|---|---|
| The worst second, ms | 139, 149, 132 | 182, 176, 158 |
| The median second, ms | 36, 31, 32 | 35, 34, 32 |
| An origin, % of a core | 48, 41, 43 | 51, 58, 49 |
| A subscriber, % of a core | 7.3, 6.4, 6.8 | 7.8, 8.4, 7.5 |
| Sent by the origins for the refresh, median MB | 27.7 | 0.4 |

The worst second and the processor time are worse. Neither has been profiled.

## Where it was

The same command with `--steady 10s`, in turn, before the origins' own changes. Each cell is the worst second for 99% of the subscribers, and in brackets the slowest answer to the writer.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 0.3.0, ms | 179 (194) | 158 (149) | 137 (130) |
| With tables and the rest | 171 (164) | 170 (156) | 214 (210) |

The tree adds at most 14 ms to the commit in either, so the catalog was the wrong suspect: the difference is in the election and the commit.
A subscriber took 8.9 to 9.6% of a core against 7.5 to 8.7. Profiles found no one cause, but [several small ones](subscriber-cpu.md#the-code).
