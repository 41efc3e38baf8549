# Followed files used up the cap on feeds

**Found by.** An independent test of the changes to `write`, by reading.

**How it showed.** In a test of the ledger: after 100 followed files, a new connector's lag was not counted.

**Cause.** Followed files became feeds, under the one cap of 100.

**Fix.** Feeds that are named like a followed file's have 100 of their own. That left the lag of a feed past its cap uncounted. `refused-feed-hid-its-lag.md` replaces this fix and its tests.

**Tried and dropped.** Only weighed: refusing to follow, which stops a deployment of 0.2.0 that follows more files. And no cap: every tick goes through all feeds, and there was no time to measure that.

**Test.** Its test failed without the fix, and has since become `FeedsTest.hundredsOfFiles…`.

**Cost.** A cluster could have 200 feeds.
