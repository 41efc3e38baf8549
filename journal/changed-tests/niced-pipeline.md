# The fault rig starved its own `publish`

**Seen:** `bin/test` on two cores failed `RealProcessesTest`: a `publish` of 3,000 rows did not end in three minutes.

**Cause:** The rig ran its commands under `nice`, so that in a benchmark they disturb the nodes less. On two cores, beside nine nodes and another test class, `ps` showed
that such a command got under one second of processor in its first 62 s. The origins had not been asked for anything yet.

**Old test:** `rig faults` ran `cut`, `publish` and `rollback` at nice 10.

**New test:** It runs them at the nodes' priority. The benchmarks still use `nice`.

**Why it is as strict:** Its seed, rates, faults, limits and checks are the same. The nodes now lose processor to those commands, which they did not before.
The client starts sooner, so less of a round's three minutes goes on starting a JVM.

**Also seen:** The run that showed the cause broke `fresh` once, with 5,163 ms against 5,000, in the seconds when all four subscribers loaded their first table. Each had about an eighth of a core, and the machine's other cores were overloaded.
That limit is unchanged, and nothing was done about it.
