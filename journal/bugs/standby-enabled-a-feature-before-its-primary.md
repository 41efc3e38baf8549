# An upgraded standby could not take its primary's subscribers

- **Found by** an independent test of the operator's tools.
- **How it showed:** After a failover, subscribers of 0.4.0 were cut off.
- **Cause:** The standby had no subscribers of its own, so it enabled the new feature at once.
- **Fix:** A standby enables only what `follow` finds enabled in the primary, until ten minutes after a takeover.
- **Test:** `FeatureGateTest.aStandbyWaitsForItsPrimaryOrForTenMinutesAfterATakeover`.
- **Cost:** One more call to each cluster a second.
