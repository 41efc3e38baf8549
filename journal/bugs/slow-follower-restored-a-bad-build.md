# The slower of two followers put a rolled-back build back on a standby

**Found by** an independent test of `follow`.

**How it showed.** One follower was still downloading a bad build when the other published the primary's rollback. The first then published the bad build, which stayed and read as fresh.

**Cause.** A follower kept the followed version in memory, and its publish had no condition.

**Fix.** The commit refuses a followed version that is not above the last. A follower also drops a table that the primary has replaced, and asks the standby in every round which version it has.

**Test.** `ReloadTest.theSlowerOfTwoFollowersDoesNotBringARolledBackBuildBack`, which holds the slow one after its own checks. Without the fix that fails. The case that first showed the bug now holds.

**Cost.** None.
