# A restore forgot a followed file's feed, and all that a standby knew of its primary

**Found by** an independent test of the operator's tools.

**How it showed.** After a restore the table had 100 of a file's 1,100 lines, its follower was dead, reads said 23 ms, and `check` said OK. A standby's backup, restored and taken over, showed neither the primary's dead feed nor the delete that it had set aside.

**Cause.** A feed travelled only as a field of a source's cursor, and a file's source never writes. The primary's standings were ledger state outside the cursors.

**Fix.** Cursors list every feed and every standing, and a batch states those that have changed, so a subscriber's backup has them too. A standing gives the version here that holds its source's start, as the followed cluster's numbers mean nothing after a restore.

**Tried and dropped.** Only weighed: a feed for each restored bookmark, which would revive retired files.

**Test.** `ReloadTest.aRestoreKnowsThat…`, `.aRestoreOfAStandby…` and `.aRestoredStandbyTakesOver…`; `CursorsTest.aFeedWhoseSourcesNeverWrite…`. The random test of the subscribers' book now has feeds and standings.

**Cost.** Two more lists in the unreleased format 2 of cursors. A subscriber hears of either only with the next change.
