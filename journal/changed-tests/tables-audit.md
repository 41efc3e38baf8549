# The audit of several tables

| Old | New | Why it is as strict |
|---|---|---|
| `never_diverges` failed on any halted version | It passes over one whose note names a rollback that the recorder asked for | The manual says that a rollback stops a rollout. Any other halt still fails, as its plant shows |
| After a drop, every `temp.*` had to leave the shared folder | `temp.table` must | It is looser by `temp.table.new`, which readers do not open and an agent that is given that name may keep. Every reader must still be refused |
| The job for a stamp by offsets dropped tags as they expired | It keeps a counter while the build lacks an earlier increment | The old job broke the manual's rule for jobs. The model is unchanged |

A second reading, which did not run this audit, found the first and third justified by the manual. No limit or seed changed.
The second is looser, as it says: nothing in this audit now shows that `temp.table.new` holds no rows of the dropped table.

## With the `watched` scenarios

No limit, workload or seed of the `tables` scenarios changed, and they gained five checks.

| Old | New | Why it is as strict |
|---|---|---|
| The plant of a skipped delta took any read past version 1 | It takes one of another build | A rollback to version 1 has the same rows, so that plant was no fault |
| The plants of a slice took a dump of `sidecar-4` | They take one of `sidecar-2` | It holds the same slice, and is in every scenario |
| `diverged`, a repair, a mismatched stage or an unasked halt always failed | The first three pass at a node whose memory the recorder has damaged, and a halt if a review vetoed that version | No `tables` scenario does either |
| An attached reader's version never went back | It may leave a halted or withdrawn version, if its agent has started anew since it showed that | The manual says so. This is looser for the `tables` scenarios too, whose rollbacks halt versions. A second reading found that the first form excused a living agent too, which a plant now guards |
| A host that had been ready was never unready | It may be while its table has outgrown the cap, when its attached readers may say `diverged`. So may an embedded agent's own views, for 60 s after it ran out of heap | No `tables` scenario does either. The manual had the first. The other two were [found](../faults-found/tables-together.md#watchers-caps-and-damage), and are now in the manual |
| The scenario `watched-regions` | None | It was added with the others, and never run. `tables-regions` is unchanged |
