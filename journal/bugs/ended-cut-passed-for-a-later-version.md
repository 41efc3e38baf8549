# A nightly build whose cut had ended undid an hourly one

**Found by** an independent test of builds.

**How it showed.** An hourly build was rolling out when the nightly job took its cut, exported it and released it. Nobody wrote. The nightly build brought a deleted user back.

**Cause.** For an ended cut, the newest committed version was taken for the one that was read.

**Fix.** The origins remember the version of each of the last 1,000 cuts that ended. For any other, the job has read the oldest that it could have. See [the design](../cuts-and-versions.md).

**Test.** `IdleCutsTest.aCutThatHasEndedKeepsItsVersion`, and `LineageTest.anEndedCutOfAnIdleTable…`.

**Cost.** About 50 KB of control state for each table. A cut that ended before `release-5-1` is not remembered, so on an idle table its right build may be refused.
