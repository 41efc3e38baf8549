# Screens and drops

| Test | Before | Now |
|---|---|---|
| `BacklogScreenTest`, both cases | `pass` gave back the proposal that it handed on. With no site, any look at the erasures failed | It gives an outcome, so the test collects the proposals. Each screening reads the last erasure's position, so the site has that and nothing else, and any look for keys still fails. The write that must pass is compared whole, with its mark |
| `FeatureGateTest.aHostOfADroppedTableHoldsItBackForTenMinutesOrUntilItIsUpgraded` | The drop named no log | It names one, of which the heir is told. The expectations are the same |

A second reader compared the diffs, and finds these as strict.

## The simulator sets clocks when it is asked to

`SimulatorNightsTest.erasureAndExpiryKeepEveryInvariantBesideOldDisksChangesOfMembersAndTables` failed in CI, in its run with old copies, which never converged. Other changes had moved the seed's faults.
Two of three origins had their clocks skewed, by 2,424 s and 1,187 s, and then all three restarted. No two clocks agreed, so by the manual the time is in doubt until someone sets them. The simulator never heals a skew, and had nobody to do that.
The change to a lone origin's `--max-downtime` plays no part with three voters.

`ClockOperator` now sets the origins' clocks while a run waits to converge, but only if the leader says "Set the clocks" and no majority of them agrees within 10 s. Any other doubt still fails the run.
The seeds, the faults and the 90 s are the same. It draws no random number and schedules nothing, so a run with no such doubt is unchanged.

Seen and left: a subscriber whose staleness is unknown passes `CATCHES_UP`, as -1 is under a second. `CONVERGES` caught this run.
