# Direct writes on the way back from an upgrade

**The problem.** Writes that were made directly in the new cluster reach the old one inside one build. Its log knew nothing of them, so its next
build from a warehouse or an earlier cut, or a rollback, dropped them in silence. The old cluster runs 0.3.0, which cannot be changed.

| Option | Result |
|---|---|
| Send rows, tags or the writes themselves to the old log | [Tried against 0.2.0](bugs/rollback-after-way-back-dropped-direct-writes.md). A counter ended at 11 for 16, or a source's later change was undone. The order is just as lost with 0.3.0 |
| Refuse the way back once a writer has moved | Safe, and 400 lines less. But the step that loses data is a `publish` in the old cluster, which `follow` cannot refuse, and a user in trouble would take it by hand, without the erasures. Not built |
| Place a source in the old cluster, past one record that it never reads | Chosen: 50 lines |

The chosen one records the missing fact in a form that 0.3.0 already checks. For a source that was placed, it refuses offsets that leave it out or end before it.
It takes the first build that reaches it for the one that started it, refuses a cut from before that build, and sets the record aside after a rollback.
Release 0.2.0 had none of this, which is why the earlier attempt did not see it. The follower copies the source, so it is in the backup, and the manual's stamp names it with no new step.

**A wrong guess.** That the source had to be started by the publish, since one that is merely placed would count as held by every table. `Coverage.build` shows otherwise.

**Tests.** The three of `AfterTheWayBackTest` failed before. `ReloadTest.aBuildByOffsetsAloneAfterTheWayBack…` was expected to fail, and passes unchanged.

**Cost and limit.** Jobs that stamp by offsets must name that source for good. 

**Rollbacks** were at first only reported, on the ground that a rollback is how a bad build is stopped. But that left confirmed writes out of the table.

| Option | Result |
|---|---|
| Refuse every rollback that lacks a source's start | Too wide. Those records are still in their feed, the next build brings them, and scripts rely on that rollback |
| Carry the writes into the restored table | They exist only as rows of one build, so this is the first option above again |
| Refuse at the commit, if the live table holds a moved source's record and the restored one does not | Chosen. The ledger already records which versions hold each source's start. A halt restores the live table, so it is never refused |

Release 0.3.0 cannot be taught that. It does keep only two retired snapshots, so three publishes of the backup leave it no table without the writes.
That is now part of step 4, and `BesideReleaseThreeNightsTest` shows the refusal on the real release.

**Found on the way,** by going back to a real 0.3.0 on the fixtures. A source that had lost its tail, and not yet passed it again, was taken for a connector that is ahead,
and the command refused. It compared the highest offset ever saved. `ReloadTest.theWayBackDoesNotTakeALostTail…` failed before.
