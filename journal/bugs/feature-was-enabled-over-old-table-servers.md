# A feature was enabled over older table servers

**Found by** an independent test of upgrades.

**How it showed.** With origins and hosts upgraded, `release-5-1` was enabled while the table servers ran 0.5.0, and their table stopped. This was never released.

**Cause.** Table servers send no reports, and the gate knew only of voters and reports.

**Fix.** A server states its release and features as it connects, and one that states none is of 0.5.0. The gate and `status` count each that has a link or a part. A second reader found that idle servers have neither, so they state the same when they list the tables, and count for 20 s after that.

**Test.** `FeatureGateTest.aTableServerCountsLikeAnyOtherNode`, `StandbyFeaturesTest.anIdleTableServerOfTheLastReleaseHoldsTheNewFeatureBack`, and the script `feature-is-enabled-over-old-table-servers`.
