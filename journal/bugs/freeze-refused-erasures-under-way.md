# A freeze refused erasures that were sent alone

**Found by** an independent test of blocks and reverts.

**How it showed.** Six freezes gave `table_frozen` to 36 erasures of a `Writer` that also sent counters.

**Cause.** A `Writer` puts many callers' writes in one request. The leader took the others out only if it knew of the freeze when the request came. A request that was already queued or proposed was refused whole.

**Fix.** The ledger parts the request where it judges it, from `release-5-1` on. The leader then forgets the rows that it had expected of that write.

**Test.** `BlocksTest.aFreezeThatMeetsARequestOnItsWaySparesItsLoneErasures`.
