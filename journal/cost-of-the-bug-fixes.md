# What the fixes after 0.4.0 cost the main job

An origin peaks about 40 MB higher. This small run can see nothing else. Release 0.4.0 and commit 05f643a4 ran in turn, three times each, on an idle machine of 32 cores:

```sh
bin/rig fleet --subscribers 16 --rows 30000 --tls --full-jvms --zones 3 --script build,publish,warm-up:10s,steady:8s,build:10+wait:1s
```

| Median (range) | 0.4.0 | With the fixes |
|---|---|---|
| The median change reaches 99% of hosts, ms | 39 (35 to 45) | 34 (32 to 38) |
| The slowest change does, ms | 101 (88 to 124) | 80 (68 to 163) |
| The first publish, s | 5.8 (5.5 to 9.9) | 5.7 (5.3 to 7.4) |
| All hosts load it, s | 2.9 (2.8 to 4.1) | 3.0 (2.4 to 3.5) |
| Processor time of the whole run, s | 444 (426 to 649) | 447 (418 to 570) |
| An origin's peak memory, MB | 841 (832 to 870) | 883 (870 to 913) |

No median time is above the range of 0.4.0. Large tables, many tables and peak rates were not measured. Each file in `bugs/` has its own fix's cost.
