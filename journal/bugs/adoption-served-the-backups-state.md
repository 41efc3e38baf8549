# `adopt` took ready subscribers back to the backup's state

**Found by.** An independent test that followed the manual.

**How it showed.** Although the sources had sent everything again, a counter at 200,000 read 0 after `adopt`, and a deleted row was back, until the log had been replayed.

**Cause.** Only a stage of the same history was replayed before its switch. A first load hides that by being unready, but an adopting host is ready.

**Fix.** The stage is rolled forward to the newest tick while the old table is served.

**Test.** `AdmissionStoriesTest.anAdoptionIsReviewedAndRolledForward…`, and the invariant `ROLLED_FORWARD`. The independent script failed on 0.2.0.

**Cost.** Both tables are in memory for the replay too, which runs within the staging budget.

**Afterwards:** The first fix rolled the new table forward within `stagingCores`. Five million changes then took each wave a minute,
and `RestoreNightsTest` ran out of time. The old table applies nothing meanwhile, so the roll is no longer held to that budget.
