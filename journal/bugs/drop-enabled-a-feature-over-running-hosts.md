# Dropping a table enabled a feature over its running hosts

**Found by** an independent test of upgrades and restores.

**How it showed.** In mid-upgrade a table was dropped and created again. Its hosts of 0.5.0 were shut out within 3 s, and `check` said OK.

**Cause.** What the origins knew of those hosts went with their table.

**Fix.** A dropped table leaves the names of its older nodes to the other tables' gates. They count for ten minutes, like any node that has fallen silent, or until they report the feature.

**Test.** `FeatureGateTest.aHostOfADroppedTableHoldsItBackForTenMinutesOrUntilItIsUpgraded`, and the script `drop-enables-the-feature-over-running-hosts`.

**Cost.** Only memory has those names, so a leader that has restarted since the drop does not wait for them.
