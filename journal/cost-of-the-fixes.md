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
