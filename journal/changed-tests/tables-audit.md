# The audit of several tables

| Old | New | Why it is as strict |
|---|---|---|
| `never_diverges` failed on any halted version | It passes over one whose note names a rollback that the recorder asked for | The manual says that a rollback stops a rollout. Any other halt still fails, as its plant shows |
| After a drop, every `temp.*` had to leave the shared folder | `temp.table` must | It is looser by `temp.table.new`, which readers do not open and an agent that is given that name may keep. Every reader must still be refused |
| The job for a stamp by offsets dropped tags as they expired | It keeps a counter while the build lacks an earlier increment | The old job broke the manual's rule for jobs. The model is unchanged |

A second reading, which did not run this audit, found the first and third justified by the manual. No limit or seed changed.
The second is looser, as it says: nothing in this audit now shows that `temp.table.new` holds no rows of the dropped table.
