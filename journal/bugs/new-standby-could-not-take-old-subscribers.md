# A new standby could not take over subscribers of 0.4.0

- **Found by** a developer, while mending the same for an upgraded standby.
- **How it showed:** `follow` ran well, and after the failover those subscribers were cut off until they were upgraded.
- **Cause:** An empty cluster without `--await-restore` cannot know that it will be a standby, and enables every feature within seconds, for good.
- **Fix:** `follow` refuses to begin if the cluster has a feature that a node of the primary lacks, and says what to do. The standby is still empty then.
- **Test:** `FeatureGateTest.onlyNodesThatHaveReportedWithoutItAreSaidToLackIt`, `StandbyFeaturesTest`.
- **Cost:** Such a standby must be started again with the flag. Named tables are not checked, as every standby also follows `default`.
