# What the fixes of 0.5.1 cost the main job

`bin/rig fleet --subscribers 12 --rows 300000 --rate 20000 --steady 8s --kill-relay --freeze-relay --kill-leader`, on 32 cores, three times in turn with 0.5.0. The later code is c54eaf514, which has the fixes to builds, reverts, restores, roles and table servers, but not those to drains. Every run passed, with no wrong read.

| | 0.5.0 | c54eaf514 |
|---|---|---|
| 99% of hosts in the worst second, ms | 146, 136, 126 | 133, 109, 125 |
| The same in the typical second, ms | 51, 55, 50 | 50, 48, 47 |
| The refresh's publish, s | 6.8, 7.3, 7.4 | 6.9, 6.5, 6.8 |
| The refresh, to the last host, s | 5.1, 6.2, 6.4 | 5.5, 6.2, 5.4 |
| An origin's processor, percent of a core | 69, 61, 68 | 63, 66, 63 |

No cost shows. The second run of 0.5.0 waited long for the machine's cores. Merges, reverts, hourly builds, placed tables and the connector's mappings were not timed.

## With the work on speed and the later fixes

dbe0ba9cd ran three times in turn with 0.5.0, on 32 cores. Every run passed. The first rows are `benchmarks/stream.py fleet`, and the rest have four hosts, a million rows and 20,000 changes a second.

| | 0.5.0 | dbe0ba9cd |
|---|---|---|
| Healthy, the worst second, ms | 38, 38, 38 | 35, 38, 37 |
| A refresh with relay faults | 61, 51, 48 | 44, 49, 44 |
| The leader frozen | 125, 118, 112 | 120, 124, 121 |
| The leader killed | 40, 54, 46 | 56, 54, 55 |
| A rewrite, to the last host, s | 12.3, 13.3, 10.0 | 8.3, 12.3, 8.3 |
| Its rollback, until accepted, s | 1.0, 0.9, 1.0 | 0.6, 1.3, 0.6 |

A killed leader may cost 8 ms more, which three runs do not settle. The machine's host was busy in the last two rewrites of 0.5.0 and the second of the newer code, so those rows show only that nothing is much slower.
That rollback had the earlier table in memory. One that must first compare both tables was not timed.
