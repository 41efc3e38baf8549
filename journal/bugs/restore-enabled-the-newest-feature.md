# A restore shut out the fleet of the release before

**Found by** a reading of the gate, and at the same time an independent test of upgrades.

**How it showed.** A backup of 0.5.0 with a limit of size was restored. `release-5-1` was enabled at once, and the running host was cut off. This was never released.

**Cause.** To restore a restriction or a placed table, the command enabled every feature of its own build.

**Fix.** It enables `release-5` alone.

**Test.** `StandbyFeaturesTest.aRestoreEnablesNoFeatureThatItsBackupLacks`.
