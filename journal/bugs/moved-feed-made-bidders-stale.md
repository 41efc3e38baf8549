# An upgrade side by side made every bidder's staleness grow

**Found by** an independent test of the operator's tools.

**How it showed.** 30 s after the old connectors were stopped, as the manual says, every read on the new cluster said 35 s and lacked nothing.

**Cause.** The follower waited for the old cluster's dead feed, although the same feed proved itself on the new one.

**Fix.** It waits until each feed has proved in either cluster. On the way back, `--send-erasures-back` moves a followed file's feed with its place.

**Tried and dropped.** Passing over every feed whose sources a feed here has declared. If the followed cluster was itself a standby, its `tidemark.followed` passed for this one's, and its lag was hidden.

**Test.** `ReloadTest.aFeedThatHasMovedIsNotAwaitedAtThePrimary`, which also checks that it waits before and after; `.thePrimarysOwnFollower…`; `.theWayBackTakesAFilesFeedAlong`.

**Cost.** One more request each time that a feed of the other cluster is late.
