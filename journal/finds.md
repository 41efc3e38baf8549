# The review's fault scripts on 0.4.0

The review's 127 scripts have 141 cases. They were written against 0.2.0 and 0.3.0. In the first whole run with all of 0.4.0's features, 138 held as written.
The other three use something that 0.4.0 changed on purpose.

| Script | What happened | The one change to a copy | The copy |
|---|---|---|---|
| `write-reports-success-after-restore` | It did not run. `write` refuses a file of increments that has [no name](named-loads.md) | `--name load` | Held: 600,000 lines, each saved once |
| `write-started-twice-doubles-pieces` | It says "broken", as it takes any count but a whole one for a double. Both runs were refused for want of a name, exited with 1 and saved nothing | Both runs of a round get the same `--name` | Held in the 6 rounds that its time allowed |
| `crowd-starves-cold-relays` | It did not run. It compiles against an internal class [whose constructor changed](replaced-scripts.md) | An empty list of relays | **Broken** in its one run, on six cores of a busy machine: 1,782 of 2,000 children were fed in the worst second, where it wants 99%. None went unfed for good. The cause was not traced |

No limit, workload or assertion was changed. `NamedLoadRaceTest` has the first two stories in the suite.

## The last whole runs

At 7285403b, 136 of the 141 cases held, and 122 of the 127 controls. Both runs shared 14 cores. The three scripts above failed in each, as before. These are the others.

| Script | What happened | Why |
|---|---|---|
| `kafka-refused-records-stall-feed --control` | A feed with a tenth of its records malformed stopped | **A fault of the product.** The connector judged "almost none is usable" by one poll, which could hold only the bad ones. Usable records now excuse later bad ones, and the control holds |
| `refused-records-stall-all-partitions --control` | The connector stopped at 10,000 malformed records after two good ones | That is now meant: it does not move past a topic of which it can use almost nothing |
| `relay-dies-on-successive-large-writes` | The relay lived, but not all 34 subscribers were level in 90 s | Probably too few cores, as other crowds of JVMs ran beside it. Beside the next script alone, all were level in 49 s |
| `relay-out-of-heap-after-large-write` | Its 40 subscribers did not start in 100 s | The same. It held in that later run |
