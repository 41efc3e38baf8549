# A feature was enabled in one table while a subscriber of another lacked it

- **Found by** an independent test of standbys and upgrades.
- **How it showed:** One subscriber was kept on the earlier release, but a downgraded origin exited.
- **Cause:** Each table's gate saw only that table's nodes.
- **Fix:** Every gate asks the nodes of all tables.
- **Test:** `FeatureGateTest.aNodeOfAnotherTableHoldsItBack`.
