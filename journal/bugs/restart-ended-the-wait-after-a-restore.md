# An origin's restart ended the ten minutes after a restore

**Found by** an independent test of upgrades and restores.

**How it showed.** `release-5-1` was enabled 8 s after a restore, and a host of 0.5.0 that was rebooting could not adopt.

**Cause.** Only the origin's memory had the time of the restore.

**Fix.** The gate also asks the ledger, which has that time for the hold.

**Test.** `FeatureGateTest.anOriginThatRestartsAfterARestoreStillWaitsForTheFormerFleet`, and the script `restart-after-a-restore-enables-the-feature-early`.
