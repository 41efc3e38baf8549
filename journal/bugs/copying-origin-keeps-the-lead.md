# An origin that was still copying the log kept the lead

**Found by** an independent test of the origins.

**How it showed.** A replaced origin won an election while it copied. A rollback was committed, and never reached the subscribers.

**Cause.** Only a leader that is caught up steers the fleet, and nothing moved the lead from one that was not.

**Fix.** After a second it hands over to an origin that says in its gossip that it is ready. Other hand-overs for want of room or a table go only to such origins, so the lead cannot go back and forth.

**Test.** `SuccessionTest.aLeaderThatIsNotCaughtUpMakesWay…` and `theLeadNeverGoesBackWhileNothingChanges`. The first fails with the fix taken out.
The case that showed it, on real processes, failed before the fix and holds with it.

**Cost.** A leader that is low on disk keeps the lead until another origin is ready.
