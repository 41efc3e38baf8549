# With an origin down, a new standby lost copied increments

**Found by** an independent test of restores and standbys.

**How it showed.** All 100 counters were 1 on the primary and absent on the standby, and `check` said OK.

**Cause.** The standby could not enable `release-5` while a voter was silent, and `follow` copied anyway. By the older rule each increment went into a window that had ended.

**Fix.** `follow` copies nothing until the standby has every feature that the primary had when it was asked for its head. [The design](../features-come-before-rows.md) has the rest.

**Test.** `StandbyFeaturesTest.aFollowerCopiesNothingUntilItsClusterHasThePrimarysFeatures`, `feature_matrix.py`, and the script `standby-with-an-origin-down-loses-copied-increments`.

**Cost.** A standby with an older node stops copying once its primary enables a feature, and says which node to upgrade. Until it has every feature, `follow` reads the primary's catalog in each round.
