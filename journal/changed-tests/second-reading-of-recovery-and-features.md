# A second reading of the tests that [restores and features](restores-and-features.md) changed

A second reader, who did not write the changes, read their diffs and ran none of the tests.

| Test | Verdict |
|---|---|
| `FeatureGateTest.aNewClusterIsNotReadyWithoutEveryFeatureUnlessItStandsBy` | Stricter. It requires both features, and their order |
| `FeatureGateTest.aStandbyWaitsForItsPrimaryOrForTenMinutesAfterATakeover` | As strict. Both waits remain. That a follower's word enables the feature is now shown by `StandbyFeaturesTest.aFollowerCopiesNothingUntilItsClusterHasThePrimarysFeatures` |
| `StandbyFeaturesTest.aStandbyThatCouldNotTakeThePrimarysNodesDoesNotBegin` | As strict. Only its input has one more feature |
| `LaterBuild`, `AdoptionTest`, `UnnotedOwnChangesTest` | As strict. No assertion changed |
| `OneOrigin.run` | As strict on what a restore does, as subscribers that have been heard are still asked. Only one test in the suite now covers the wait for the others |
| `downgrade-after-a-restore-splits-the-log` | It allows one outcome that it forbade: an exit that asks for an upgrade, after `status` has warned. That follows a changed promise. It still forbids a split log, a stale host and an exit with no warning, and its control is stricter |

## The claims that no rule is exact

| Bug | Verdict |
|---|---|
| [A counter that two partitions feed](../bugs/restore-miscounts-a-counter-that-two-partitions-feed.md) | The proof holds. Its test gives two lost logs with the same records that end at 1 and at 7, and no sender can supply the order. It excludes only an exact rule, and the table there shows that most of the error can be mended, so the bug rightly stays open |
| [An increment with no `made`](../bugs/resent-increment-with-no-time-counts-again.md) | The proof holds for a sender that kept no time. It does not cover `write`, which could keep one, so this rightly stays open too |

## [A lost server of a divided build](lost-server-of-a-divided-build.md)

The old test was wrong, as it allowed less time than the server's lease. The new one requires the same state, with the same slack after that lease, and only where a server is cut off.
