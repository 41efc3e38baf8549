# What the fixes after 0.4.0 cost the main job

Nothing that this small run can see. Release 0.4.0 and the code with about 185 fixes ran in turn, three times each, on an idle machine of 32 cores:

```sh
bin/rig fleet --subscribers 16 --rows 30000 --tls --full-jvms --zones 3 --script build,publish,warm-up:10s,steady:8s,build:10+wait:1s
```

| Median (range) | 0.4.0 | With the fixes |
|---|---|---|
| The median change reaches 99% of hosts, ms | 37 (36 to 41) | 33 (33 to 33) |
| The first publish, s | 5.5 (5.5 to 7.2) | 5.4 (5.2 to 5.5) |
| All hosts load it, s | 2.5 (2.5 to 3.1) | 2.4 (2.3 to 2.4) |
| Processor time of the whole run, s | 422 (413 to 457) | 417 (408 to 419) |

The runs of 0.4.0 waited more for the host's processors, so this shows no gain. Large tables, many tables and peak rates were not measured. Each file in `bugs/` has its own fix's cost.
