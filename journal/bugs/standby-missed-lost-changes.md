# A standby missed that its primary had lost changes

**Found by** an independent test of `follow`.

**How it showed.** The primary went back to an old copy of its disk, lost 5 changes and saved 8 others before the follower next looked. The standby kept the 5, skipped 5 of the 8, and read as fresh. A lost version whose number was used again passed in the same way.

**Cause.** The follower compared positions and version numbers without their history.

**Fix.** Each copy saves the followed log's chain as the mark of `tidemark.followed`. Every round and every proof of freshness compares it. Behind earlier releases the mark is a hash of the last 64 changes. A followed version's id carries the time at which it was published there.

**Test.** `OldCopiesTest.aFollowerStopsAtALogThatHasTakenOtherChanges` and `aFollowerStopsAtAnotherVersionWithTheSameNumber`. Without the fix that fails. The case that first showed the bug now holds.

**Cost.** Each round and each proof makes two more calls to the followed cluster and one to its own. The body of a copy has format 2. Behind an earlier release, two histories that end in the same 64 changes at the same position look alike.
