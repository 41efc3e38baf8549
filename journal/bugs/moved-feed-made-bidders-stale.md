# An upgrade side by side made every bidder's staleness grow

**Found by** an independent test of the operator's tools.

**How it showed.** 30 s after the old connectors were stopped, as the manual says, every read on the new cluster said 35 s and lacked nothing.

**Cause.** The follower waited for the old cluster's dead feed, although the same feed proved itself on the new one.

**Fix.** It passes over a feed whose sources all belong to feeds here, as their lag counts here already. On the way back, the manual now retires a followed file's feed where it has left.

**Tried and dropped.** Nothing.

**Test.** `ReloadTest.aFeedThatHasMovedIsNotAwaitedAtThePrimary`, which also checks that it waits until then. The finder's script, with release 0.2.0 and Kafka, now reads 101 ms.

**Cost.** One more request each time that the follower looks at the other cluster's feeds.
