# A right way back was refused as a file in both clusters

**Found by** an independent test of the latest fixes, and a rerun of the way back with release 0.2.0.

**How it showed.** `--send-erasures-back` and the running follower both stopped with "has gone on with one file both here and in the followed cluster". No line was doubled, and running it again failed too.

**Cause.** The command moves the bookmark here, and then there. A running follower's copy of the old place could land between the two, which undid the handover. The move there then passed for a writer's.

**Fix.** A copy of an older place leaves a bookmark that was handed over as it is.

**Tried and dropped.** Nothing.

**Test.** `BookmarksTest.aCopyOfTheOldPlace…`, which also checks that a later fork is still refused.

**Cost.** None.
