# A standby that was halted or rolled back was still proved level

**Found by** an independent test of `follow`, by reading.

**How it showed.** After a `rollback` on the standby, its reads stayed fresh although it served another table than the primary.

**Cause.** The follower kept the followed version in memory, and took it from the ids of versions whatever their state.

**Fix.** Each round and each proof reads the standby's versions, passes over those that were stopped, and resolves rollbacks. Freshness is proved only while the served one stands for the primary's live version, and `--until-end` fails otherwise.

**Test.** `ReloadTest.aStandbyThatWasRolledBackIsNotProvedLevel`. Without the fix that fails.

**Cost.** One more call a round and a proof, for the last 16 versions.
