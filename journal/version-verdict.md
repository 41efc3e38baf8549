# One verdict on a version

## The problem

Two independent scripts showed a restarted subscriber serving a bad build beside healthy origins: [one rolled back](bugs/restart-at-cap-serves-rolled-back-build.md),
[one halted](bugs/restart-switches-to-halted-build.md). Each earlier fix had added a rule of its own. `Admission` judged planned steps, `Readiness` asked the note instead
(`allows`, `allowsEarlier`), and a step that had been taken before skipped both. The catalog had one number, the newest undone version up to the live one, and the note another, `oldestSound`.
Neither could say that a version after the live one was halted.

## The design

The catalog gives every recorded version a state: the origins' six, and "rolled back". They travel as runs, so a thousand ordinary nights are one run.
The note keeps a copy. `Verdict.of` is a pure function of the catalog, the note and the veto. `VerdictTest` has its whole table: 13 catalogs, 26 notes, heard from the origins or not, vetoed or not.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where the states go | Beside the list of versions | A field of each listed version. Withdrawn and rolled-back versions leave that list, and those are just the ones that an old disk holds |
| The checkpoint is of a halted version | Load the live snapshot, though its number is lower | Wait for the next version. A held build can keep that away for days. Or skip the checkpoint by its manifest: the catalog at that moment is the disk's, and the checkpoint is the base of the rollback's delta |
| A noted chain leads through an undone version | The unread table may pass, if the verdict allows a later step | Judge each link. A restart with no source then could not rebuild its own rollback |
| A running host hears of a halt | It keeps serving | Going unready would let one veto take a whole wave out |
| When the note is written | At a switch, and when the set of undone versions changes | At every change of state, which would make the whole fleet sync together each night. Or only at a switch: the catalog is saved seconds later, so a crash would forget the halt |

None of the rejected ones was built.

## What went wrong

- Going back to the live version opened a hole. The note dropped vetoes below the served version, so a host could be asked again about a live version that it had vetoed. It now keeps those.
- A host with a spoilt note started on its old version though a later one was on offer. The first tick changed the verdict, `Readiness` saw that at once, and `Planner` had not planned again. Two older stories caught it. Every input of the verdict must be among the things that `Planner` watches.
- The simulator never halted or rolled back a build, and its check excused any version that the host had held before. `rig sim --rollouts` now does both, and the check covers starts.
- One seed in a hundred then failed through a fault of the checker. It looked up a catalog's state by its exact revision, and found none when an origin had applied two commands in one event. It had passed such catalogs unchecked.

## The cost

A host that knows its only table is bad, and has no source, now stays unready. It used to serve that table.
A host that restarts on a halted version may download a whole snapshot, where waiting would have cost a delta.
