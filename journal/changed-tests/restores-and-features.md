# Restores and features

| Test | Change | Why it is as strict |
|---|---|---|
| `FeatureGateTest.aNewClusterIsNotReadyWithoutEveryFeatureUnlessItStandsBy` | It expects both features, in order | There is one more |
| `FeatureGateTest.aStandbyWaitsForItsPrimaryOrForTenMinutesAfterATakeover` | It asks `inherit` in place of `hearOfPrimary` and `due` | That method replaces them. Both waits are checked as before |
| `StandbyFeaturesTest.aStandbyThatCouldNotTakeThePrimarysNodesDoesNotBegin` | The pretended primary lists both features | The same three cases |
| `LaterBuild` | Its pattern allows a line break | The list of features no longer fits one line |
| `OneOrigin.run` | It adds `--no-subscribers` to `restore` | That skips only a new wait of 16 s. `soIsABackupFromBeforeTheFirstErasure` runs the plain command |
| `downgrade-after-a-restore-splits-the-log` | An origin of 0.4.1 may exit and ask for an upgrade, if `status` had said so. It is then upgraded again | The log must still be one, and the host current. The control now also fails if `status` warns. No origin can both hold the time and go back: see [the design](../features-come-before-rows.md#a-takeover) |
