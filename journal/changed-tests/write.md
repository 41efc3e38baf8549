# Tests that changed when loads got names

[The design](../named-loads.md) removed the guesses that these asserted. Tests that only gained `--name`, or whose expected message is reworded, are not listed.

## Loads

| Old test | Now | Why it is as strict |
|---|---|---|
| `WriteResumeTest`: edited, reordered, shortened and joined copies are questions; a job's next file is not. Seven were expected to fail | `WriteNameTest`: twelve kinds of edit are refused under a used name, and saved under a new one | No kind or size is excused. An edited copy under a *new* name counts again, by definition. So does the second half of a joined file under `--resume` |
| A finished file exits with 1 | It exits with 0 | The count is asserted as before |
| `equalSmallWritesAtOnceAllCount`, with `--again` | Six names at once | All six count. Equal runs at once under one name are one load |
| `theFirstBytesOfAResumedFile…` | `aResumeIsRefusedIfASavedLineHasChanged…` | A name has one place, so `--again` no longer leaves the earlier one |
| `RunOverlapTest`, `RunRestoreTest` | `NamedLoadRaceTest` | A rival or a kill comes before every request in turn, and restores at five places |
| `EarlierRunsTest`: the index of runs is bounded | `BookmarksTest.finishedLoadsPushOutOnly…` | The index is gone. Loads still push out no follower |
| `WriteAndFollowTest`: copies, hard links, a link's target and rotated files of a followed file are questions. Two were expected to fail | They are refused with no name, and under the follower's name. The followed path is refused under any | Under a new name they count, by definition, and so does a short unnamed pipe |
| `EarlierReleaseRunTest.aMendedFileIsNotSavedFromItsStart`, expected to fail | `aMendedFileCannotBeResumed` | It is a step of the upgrade from 0.2.0 |
| `WriteTakeoverTest.andInputWithNoIncrementIsSavedAgain` | The same, without reopening the run | Such a run now ends with its last piece |

## Followed files

Each still ends by comparing all that was saved with all that was written.

| Tests | Change |
|---|---|
| `ordinaryRotationsSaveEveryLineOnce` | Same seeds and workload. Where files are copied or compressed, a question at a *start* is answered with `--resume`. A running follower may not ask, and a question no longer excuses the rest of the story |
| `numbersThatStartOver…`, `numbersThatRise…`, `soAreThoseThatAreCompressedLate…`, `aLaterFileDoesNotHide…`, `aSeriesFromZero…`, `anHourBeside…`, `filesThatWereLeftBehind…` | The same answer at a start |
| `anEditGoesOn…`, `anEditorThatWrites…`, `anEditWhoseBackup…`, `aFolderThatIsCopied…`, `aChecksumBeside…`, `aMissedRotationIsNoQuestion…`, `aPausedFollowerAsks…`, `anUnreadFileThatMadeWay…`, and the truncation in `FollowFileNightsTest` | They went on by content. Now each must ask, save nothing, and be right after one answer |
| `ReleasedSite.follow` | It passes `--resume`, as its file is a copy with another inode |
| `touchingOldFilesChangesNothing` | Weaker in one way: old files that are touched while the follower is down across a rotation are a question, and must be moved away |
| `itIsAQuestionIfItMayBeANewOne`, `anOldFileThatIsUnpacked…`, `norOnceItsOriginalIsRemoved`, `aCopyOfAFinishedFile…` | They expected a question. Now each must be right with none |
| `aBacklogThatIsOlderThan…` | The answer is `--resume`, and no longer `touch` |

## Second reading

Checked against the diff of 69a081c0 by someone who did not write it. The tables are true, and the replacements are as strict, but for these.

| Old test | What was lost | Restored as |
|---|---|---|
| `RunOverlapTest.runsThatWereKilledBefore…` | *Other* bytes after a run that saved nothing | `NamedLoadRaceTest.aRunThatWasKilledBefore…`. It held |
| `RunOverlapTest.theFirstRunFinishes…`, both | `--again` still finishes in a second step, which can meet a resume | `aRunThatFinishesAfterItWasResumed…`. It held |
| `RunOverlapTest.aPlainWriteBetween…` | What the rival was told was no longer asserted | `ofTwoRunsUnderOneNameOnlyOneCounts` asserts it. It held |
| `WriteAndFollowTest`: a hard link or a copy is *followed*; a link's target is loaded | "They are refused with no name" was true only of loads. A follower needs no name, and doubled them. "The followed path is refused under any" was false if the follower had a name | `RenamedFollowerTest`, with [fixes](../faults-found/write.md). A copy at another path, followed under no name or a new one, is new work |

`RunRestoreTest` and `EarlierRunsTest` guard nothing that is now unguarded. The seeded rotations no longer limit the questions at a start after copying
or compressing, as the manual now allows them. `aCompressedFileWithTheRecordedTimeAndSize…` keeps the case that must not ask.

The fixes changed one test. In `aFollowerTakesTheVariableOnly…`, two pods shared one real file and it counted twice. The second pod now has a file of its own, and the assertions are the same.
