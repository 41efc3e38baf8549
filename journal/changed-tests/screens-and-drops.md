# Screens and drops

| Test | Before | Now |
|---|---|---|
| `BacklogScreenTest`, both cases | `pass` gave back the proposal that it handed on. With no site, any look at the erasures failed | It gives an outcome, so the test collects the proposals. Each screening reads the last erasure's position, so the site has that and nothing else, and any look for keys still fails. The write that must pass is compared whole, with its mark |
| `FeatureGateTest.aHostOfADroppedTableHoldsItBackForTenMinutesOrUntilItIsUpgraded` | The drop named no log | It names one, of which the heir is told. The expectations are the same |

A second reader compared the diffs, and finds these as strict.
