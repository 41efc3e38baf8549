# A build goes live at a position through which it is known to fit

Writes are checked against the live version. One that does not fit a build, such as an increment of what is text there, is to halt that build. The leader read a count of such misfits, saw 0, and proposed the last step. That count had no position, left out shared rows, and was not read at all for a first version. Even a right count leaves the writes that are under way.

| Option | Verdict |
|---|---|
| Hold writes until the count has caught up and the step is saved | The simplest. But it is two commits and, for a placed table, a round of reports, in which the whole fleet gets no change |
| The step names a position, and the ledger refuses it if a write has come since | Under steady writes it never passes |
| Go live, and roll back if a misfit then shows | `publish --wait` would have reported success, and a first version has nothing to go back to |
| Check writes against both versions for a moment | Chosen. `GoingLive` has the steps |

None of these was timed against another.

The plan was to name the position in the entry. That proved needless: the leader proposes the step itself, in order among the writes, and only within the term in which it checked them. So nothing that is stored changes, and tables at the origins need no feature.

A write that fits only the live version is saved until the step is proposed, and halts the build as before. Refusing it would be easier, but a connector would then set aside a record for the sake of a build that may never go live.

The first version stopped asking for the second check once the table had switched. A reading showed that a slow check, begun against the old rows, can end after that. Each write now remembers which switch its rows came after.

## Shared rows

| Option | Verdict |
|---|---|
| A stage also counts the misfits in rows that it shares | While it loads, it shares rows that it will replace. And it misses those from before it was opened |
| Halt a build whose neighbour has had a misfit | That would halt the corrected build that was queued behind a bad one |
| Load such a build elsewhere | Chosen. The table notes one position, that of its last misfit |

## What is left

A queued build with a misfit gets no fresh snapshot, so it holds its log until its turn comes and it is halted.
A leader that takes over just after the step, and has not loaded the build, checks writes against the version before until it has.
