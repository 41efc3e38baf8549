# A retired source passed its feed's block, and its revert

**Found by** an independent test of blocks and reverts.

**How it showed.** A blocked feed lags, which invites `sources retire`. Its waiting records were then saved while the block stood. And a revert of a feed left the rows of a source that had been retired, and exited with 0.

**Cause.** Both asked for the feed's present sources, and a retirement takes the source out.

**Fix.** `Feeds` remembers the feed that each source was retired from, until it joins one again. A retired source's cursor names that feed, so a restore knows it too. See [the decision](../a-write-keeps-its-name.md).

**Test.** `BlocksTest.aFeedsNameCoversItsRetiredSources` and the two after it, and `RevertTest.aFeedsNameCoversASourceThatWasRetired`.

**Cost.** It waits for `release-5-1`, and a source that was retired before is not remembered, as `block-misses-a-source-retired-under-050` shows: 0.5.0 kept no trace of its feed, and its name need not tell. Up to 10,000 names a table.

**On a standby** a source that was retired at the primary was missed at first, as this page noted. A copy's retirements and a standby's seed now name the feed too. See `ChainTest.aBlockOfItsFeedStillCoversItAfterATakeover`, and the script `block-misses-a-source-retired-at-the-primary`.
