# A retired source passed its feed's block, and its revert

**Found by** an independent test of blocks and reverts.

**How it showed.** A blocked feed lags, which invites `sources retire`. Its waiting records were then saved while the block stood. And a revert of a feed left the rows of a source that had been retired, and exited with 0.

**Cause.** Both asked for the feed's present sources, and a retirement takes the source out.

**Fix.** `Feeds` remembers the feed that each source was retired from, until it joins one again. A retired source's cursor names that feed, so a restore knows it too. See [the decision](../a-write-keeps-its-name.md).

**Test.** `BlocksTest.aFeedsNameCoversItsRetiredSources` and the two after it, and `RevertTest.aFeedsNameCoversASourceThatWasRetired`.

**Cost.** It waits for `release-5-1`, and a source that was retired before is not remembered. Nor is one that was retired at the primary, on a standby. Up to 10,000 names a table.
