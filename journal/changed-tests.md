# Tests that were changed for 0.3.0

A model that had written none of these changes checked each. [Replaced scripts](replaced-scripts.md) has an earlier check. This one covers 5a89f1a1 to 2dbcaecd.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `WriteResumeTest`: edited files of 2 and 3 lines, and a copy of 6 | No | **No.** Run unchanged, all three fail: db3ead94 saves such a file again where `write` had asked. One expected failure stood for them. That [traded a refusal for doubled lines](bugs/next-file-refused-as-a-repeat.md), so the cases must return |
| `TailTest.aFinishedFileInACopiedFolder…` | Yes. Its folder ends like one whose file [was archived unread](bugs/follower-skipped-an-archived-file.md), and it required no question | Yes: the question, nothing saved before the answer, and each line once after it. The question is a cost |
| `TailTest.ordinaryRotations…` | It had been eased | Stricter: it answers only the question that cannot be avoided |
| `ReloadTest.aTableThatHolds…` | Yes. It required taking a later build, which may lack the direct writes | Yes, for lost writes. It had lost the case of a later build that holds them. That is back, and is taken on request |
| `ReloadTest.aFeedThatHasMoved…` | Yes. A feed that was only declared counted as level | Stricter: it needs proofs, and lag grows once they stop |
| `ErasedRestoreTest.aNamedWritersChangeThatMayBe…` | Yes. It trusted writers' numbers in a list that may stem from a standby | Yes: the row has exactly the one new change. The writer's lasting 409 for that key is a cost |
| `WriteCommandTest.followingSavesWhatCameBeforeABadLine` | It followed the path that other cases load. Run unchanged, two of those meet the new question | Yes: the same input and assertions at its own path. `WriteAndFollowTest` covers the shared path |
| `BookmarksTest` | No | Yes: signatures, a new case, and the handover's new form |
| `CursorsTest`, the random test | No | Stricter: three more kinds of step |
| Two cases of `ReloadTest` that lost `@ExpectedToFail`, and `TailTest.aCopyThatTheFileStillStartsWith…` | No | Stricter |
| `BackupTest.aSubscribersBackupKnows…`, `KafkaFirstStartTest.aFirstStartAsksIfAnOlder…`, `ReloadTest.aFileThatAWriterOfReleaseTwo…` and `AdmissionTest.aFollowerOfTheFormerRelease…`, which lost that mark later | No | Stricter, by reading. The last now gives the ledger the version that the follower supplies |
| `DeployBeforeRolloutTest`, and a case of `WriteIntakeTest` | No | Stricter, by reading. The case of killed hosts must now pass, and a harder one is expected to fail |
| `ErasedRowsTest`, `PublicationTest`, `SeamPropertyTest`, `RolloutTest`, `LocalClusterTest`, `PrivateFilesTest`, and the helpers of `ErasedRestoreTest` | No | Yes: signatures and held ports |

## Tests that had not been seen to fail

Each passes, and failed with its fix taken out. The fixes were taken out together, in one run.

| Test | Taken out |
|---|---|
| `GapsTest.onlyMarkers…` | The check that a gap is a marker or aborted |
| `GapsTest.theConsumerIsGivenNoRack` | Dropping `client.rack` |
| `FeedsTest.aFeedPastTheCap…` | Declaring `tidemark.refused` |
| `FeedsTest.hundredsOfFiles…` | The cap of 1,000, for 100 |
| `RotTest.aZeroedSlot…` | The slots' mask |
| `RotTest.aSlotThatRots…` | Mixing a slot's address into its hash |
| `AdmissionStoriesTest.anAdoptionIsReviewed…` | The reason that a host gives once `adopt` has reached it |
