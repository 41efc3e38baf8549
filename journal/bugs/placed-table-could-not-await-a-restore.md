# The manual's recovery of a placed table was refused

**Found by** an independent test of table servers.

**How it showed.** On origins with `--await-restore`, `table create --placed --await-restore` and `table place default` got `feature_disabled`.

**Cause.** Such origins hold their features back for the former fleet, and placing needs `release-5`.

**Fix.** Placing a table that awaits another cluster's rows enables that feature, and no other.

**Test.** `StandbyFeaturesTest.placingATableThatAwaitsARestoreEnablesOnlyWhatPlacingNeeds`, and the script `placed-table-cannot-be-restored-as-documented`.
