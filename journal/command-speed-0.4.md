# Timing every command again

`bin/rig timings` had last been run on 0.1. It now also covers tables, origins, slices, agents, watches, small builds, backups, `follow`, Kafka's formats and `s3://`.
[The figures](../docs/reference/timings.md) are those of ec5af280. They were not taken in turn with 0.3.0, whose rig lacks the new rows. Each run was cut off after 230 s, which was too short: the large `follow` never finished.

The trials below ran on a busy machine with 200,000 rows, so only their processor times mean much.

| Gap | Cause | What was done |
|---|---|---|
| `watch` of every row took 17.3 s, and a dump of them 12 | The launcher gave it the flags of a short command, with no optimising compiler | It has those of `export`. Its user time fell from 4.4-5.4 s to 2.6 s, in one run. It has not been timed again on an idle machine |
| `publish` of one object took 18.9 s, and of the same file 5.3 | The guess was the single connection. But SeaweedFS spends 3.2 s of processor on 263 MB, also for curl, which makes 16 s for this object | [Reading eight parts at once](../experiments/s3-read-ahead/README.md) took 3.6-3.8 s against 3.4-3.7, so it was left out |
| `export` took 9.3 s to standard output, and 6.8 with `-o` | The guess was a system call for each 8 KiB | A buffer of 128 KiB gave 2.4-2.6 s against 2.5-2.6, so it was left out |
| A dump took 12 s, and 4.6 in 0.1 | One thread unpacks, hashes and prints. Printing JSON is the largest part, and no method has a tenth | Nothing: more threads would take a bid server's cores |
| A million changes took `write` 11 to 16 s, and 5 in 0.1 | Probably the eight shared cores. Over 500,000 changes, compilers included, a new origin spent 30 us on each, a sidecar 18 and the command 13. It was not profiled | Nothing yet |
