# The rollback after a halt stopped a build that had been resumed

**Found by** an independent test of the core, as a lead from reading the code.

**How it showed.** In a test of the control state: a version was halted, a held build was published, and it was resumed while the automatic rollback was being built. The rollback was committed all the same, even if the resumed build was live by then.

**Cause.** The leader judged the need for the rollback only when it began to build it.

**Fix.** The entry that commits it judges again: the halt must still call for it, and its table must still be the live one. Its id has a new prefix, so the entries of 0.2.0 replay as before.

**Test.** `RolloutTest.theRollbackAfterAHaltGivesWayToABuildThatIsResumedMeanwhile`, and `…OvertakesABuildThatStaysHeld` for the other side.

**Cost.** None.
