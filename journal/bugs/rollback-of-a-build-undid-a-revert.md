# Rolling back a build silently undid a revert

**Found by** a trial of the manual as an ad platform's first hour.

**How it showed.** A build and a writer were both bad. After the revert, `rollback --to` the version before the build brought all the writer's values back, and said nothing.

**Cause.** A rollback gives its target every logged change, and did not look at the reverts in between.

**Fix.** It is refused with `undoes_revert` if it would take back a revert that went live and also change the builds. The message gives the commands that repeat the revert, and `--undo-reverts` passes. Skipping the changes instead is not possible, as the target's snapshot may hold them already. The runbook says to roll back first.

**Test.** `RollbackOfBuildsTest.itUndoesARevertOnlyIfAskedAndSaysHowToRepeatThat`.

**Cost.** With the flag, the bad values are served until the revert is repeated.
