# What the fixes after 0.4.0 cost the main job

Nothing that this small run can see. Release 0.4.0 and commit 9d73eeb4 ran in turn, three times each, on an idle machine of 32 cores:

```sh
bin/rig fleet --subscribers 16 --rows 30000 --tls --full-jvms --zones 3 --script build,publish,warm-up:10s,steady:8s,build:10+wait:1s
```

| Median (range) | 0.4.0 | With the fixes |
|---|---|---|
| The median change reaches 99% of hosts, ms | 32 (32 to 35) | 34 (33 to 40) |
| The slowest change does, ms | 70 (54 to 77) | 71 (58 to 129) |
| The first publish, s | 5.4 (5.0 to 7.4) | 5.4 (5.3 to 5.6) |
| All hosts load it, s | 2.6 (2.3 to 2.6) | 2.5 (2.5 to 2.6) |
| Processor time of the whole run, s | 413 (396 to 476) | 426 (426 to 428) |

Each median lies within the range of 0.4.0. Large tables, many tables and peak rates were not measured. Each file in `bugs/` has its own fix's cost.
