# Tests that went with the code for programs of 0.1 and 0.2.0

Each of these drove today's code as a cluster or command of those releases would. Such programs are now refused, so the new tests assert the refusal.
No test of their stored data has changed.

| Old test | New test | Why it is as strict |
|---|---|---|
| `ReloadTest`: `aFollowedFileGoesOnAfterAMoveFromTheFormerRelease`, `aCopyFromReleaseTwo…`, `aTakeoverInsideABacklogOfReleaseTwo…`, `oneThatHasFallenSilentThere…`, and `aLateConnectorBehindTheFirstRelease…`, which was expected to fail | `ReloadTest.aClusterOfAReleaseBeforeThreeIsRefused…` | Nothing is copied, so nothing can be doubled or look fresh |
| `WriteTakeoverTest.soIsOneBehindRelease2`, expected to fail; `ReleaseTwoNightsTest.aRunningClusterOfThatRelease…`, which CI skipped | The same | The same |
| `StretchTest`: `withNoKnownEnd…`, `unmarkedWrites…` (expected to fail), and the two cases of `isCutOnlyWhereAWriteIsKnownToEnd` with no marks | `isCutOnlyWhereAWriteEnds` is the case with marks, unchanged | Every log that can be followed marks its writes |
| The `old = true` cases of `CutOffStreamsTest` and `OldCopiesTest`, and `theLogOfAnEarlierReleaseIsReadWhileItGrows` | The `old = false` cases, unchanged | An answer with no count now fails as cut off |
| `StoppedCommandsTest`: `theCommandOfAnEarlierReleaseIsNotAsked`, and `theBuildOfAnEarlierReleasesCommand…`, expected to fail | `aCommandThatCannotConfirmItsCommitIsRefusedAtOnce` | No version is committed |
| `ReloadTest.aFileThatAWriterOfReleaseTwoTookOnHere…` | `aFileThatHasGoneOnInBothClustersStopsTheCopy`, unchanged | The old form of the request is refused |

Two tests lost only their proxy's disguise as 0.2.0: `RewindBacklogTest.aSourceThatMovesBeforeEveryLook…` and `ReloadTest.aFileThatWasIdleSince…`.
The second's precondition, that the standby has no bookmark of the file, now looks at names. It had searched all the text, and another bookmark's note now names the file.

## The way back

`ReloadTest.aCounterIsExactAfterTheWholeWayBack` stamped its publish with the one source that it knew. It now takes all the backup's sources, as the manual always said,
since [one more](../way-back.md) is among them. Its assertions are unchanged.

## Named writers at a standby

| Old test in `OvertakeTest` | Now | Why it is as strict |
|---|---|---|
| `aNamedWriterIsNotToldToSendAgainWhatWasCopied` expected no number for write 2, and then saved write 1 a second time | `WriterTakeoverTest`: `eachWriterGoesOn…`, `aWriterMayStartAgain…` and `aStandbysBackup…` | Both heirs give the exact number, a start at 1 still works, and the totals are checked |
| `aWriterThatBeganAfterTheStandbysBackup…` looked for advice in a message | It asserts `skipped_number` with `next_seq` 1 | That is the same advice as a field. The rest is unchanged |

## The audit's upgrades

They had last run from 0.1 and 0.2.0. No limit, load or seed has changed.

| Change | Why |
|---|---|
| The `Writer` is closed before the origins stop, and reopened on the new library. In `in-place` the connector is too | Those of 0.3.0 cannot talk to 0.4.0, and the manual says so. HTTP writers still run throughout |
| The connector is first placed with `--start-at earliest`, as in `kafka` | That of 0.3.0 asks where to start. Both moves stalled on that before any new code ran |
| `way-back` sends erasures back before the writer reopens, drops `--drop-direct-writes`, and tries a build that must be refused | That is the manual's order, and it checks more |
| Three allowances for 0.1 and 0.2.0 are gone | Each excused reads or builds that are now checked |

## What stays of the guesses about 0.2.0

`startsBy`, the unsure bookmarks and their rules in `Copies`, `Sources` and `Unnoted` can no longer be reached by a request. They stay, with their tests in `AdmissionTest`,
because a standby of 0.3.0 that followed 0.2.0 has such entries in its journal. They change the cursors that a batch states, so without them it would replay into another chain.

## Second reader

Read against the history from 86c4e4f4 to 5e427d80. The list is true, and no seed, limit, timing or load was changed to pass. What went needed a program that is now refused.

- The audit's `in-place` no longer runs an old `Writer` and connector through the origins' restart. That is less load, and follows from a break that the changelog states.
- In `way-back`, the build that must be refused passes on any exit but 0, whatever the reason.
- `oneThatHasFallenSilentThere…` ran a follower until its standby's staleness grew. Other tests in `ReloadTest` still show that for a cluster of today.
- Not listed: `rerun` now gives `write` a `--name`, which it needs.
