# The old primary's table landed after a takeover

**Found by** the project's own records, and shown on real processes by an independent test of restores and standbys.

**How it showed.** `follow` was uploading a table when the standby took over. The table went live afterwards.

**Cause.** Only the start of a publish asked whether the table had taken over.

**Fix.** The leader declines the commit. Under `release-5-1` the ledger refuses it too, which covers a leader that has yet to apply the takeover.

**Test.** `StandbyRulesTest.theLedgerRefusesAFollowedTableAfterATakeoverOnceEveryOriginDoes`, and the script `table-of-the-old-primary-lands-after-a-takeover`.
