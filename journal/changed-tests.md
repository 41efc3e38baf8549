# Tests that were changed for 0.3.0

A model that had written none of these changes checked each. [Replaced scripts](replaced-scripts.md) has an earlier check. The first table covers 5a89f1a1 to 2dbcaecd.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `WriteResumeTest`: edited files of 2 and 3 lines, and a copy of 6 | No | **No.** Run unchanged, all three fail: db3ead94 saves such a file again where `write` had asked. One expected failure stood for them. That [traded a refusal for doubled lines](bugs/next-file-refused-as-a-repeat.md), so the cases returned in 41a09623 |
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

## From 2dbcaecd to 4da74134

Another such model judged these by reading, and ran none.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `AdmissionStoriesTest.aTableOfAFormerLogGivesWay…` | No | **No.** Its fix [was undone](bugs/table-without-a-log-never-gave-way.md), so it is an expected failure and a known issue. Its case of a veto is `…GivesWayToTheNextBuildOnceTheAdoptedOneIsVetoed`, also an expected failure. That asks for the former table after the veto, where the old case asked for none |
| `OldFilesTest.aFileThatWasLeftBehind…` and `.norOneThatStartsAlike` | Yes. They allowed no question in a folder that looks the same after a file was removed unread | Yes: the question, nothing saved before the answer, and each line once after it. The question is a cost |
| `ErasedRestoreTest.aWriterThatSendsAgain…` and `.aNamedWritersChangeThatMayBe…` | Yes. They wanted success for a write that may be new or sent again | Stricter: the same rows, the refusal, and a new change saved on request |
| `ExpiredIdsTest.aLossShows…` | Yes. It wanted `next_seq` from a list that has an end | Alone it shows only that the ledger can tell. `WriterTest.aLossShowsWithoutTheOldId` shows that a `Writer` is told, and has the case with no loss. An HTTP caller is still not told |
| `ReloadTest.aSourcesMarkIsCarried…` | Yes. It required the standby to stay at an offset that the primary had given up | Yes: both offsets with their marks, and the same final row |
| `ReloadTest` and `FollowTest` beside `FollowerStandIn` | Yes. They wrote at a standby with no follower, which let a write overtake the copy | Yes: no assertion changed, and the stand-in's word changes no state. `OvertakeTest` covers the wait with real followers |
| The finder's script of a connector that overtakes the copy | In one step: it demanded that the standby saves records while its follower is down | Yes: the same faults and verdict. It waits up to 10 s at that step, and demands the offsets once the follower is back. The wait is a cost |
| `WriteResumeTest`'s files of 2, 3 and 6 lines, and `WriteAndFollowTest.aCopyOfAFollowedFile…` | No | Stricter: the cases are back, and two expected failures must now pass |
| `OldFilesTest.anUnreadFileThatMadeWay…` | No | Stricter: three more cases, and the name in the advice |
| `TableChoresTest.aLeaderWithoutRoom…` | No | Stricter on the choice of the heir. It no longer has a silent origin |
| `CursorsTest` | No | Yes: it only gained a case. The random test is unchanged |
| `DeposedBrokerNightsTest`, `KafkaNightsTest`, `OvertakeTest`, `ControlLinksTest`, `PeersTest`, `LossesTest`, `PipelineFailureTest`, `ReloadTest.aLateConnector…`, and shared helpers | No | Yes: signatures, names and setup |

## From c39ee9f1 to 04be3d59

These were checked by reading.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `RegionsTest.oneCopyCrosses…` and `.anOriginInTheRegion…` in 277888b1 | In part. Random loss has no worst case, but the product does miss the limits on seeds 1161 and 3003, as a slow lane keeps its last block | **No, [they were eased](bugs/three-limits-held-only-for-most-seeds.md).** The limits hold for ten seeds that pass, and a fresh seed has none. As strict would be the two seeds as expected failures, and the old limits on the median of fresh seeds |
| `CompactRowTest.everyWayOfReading…` in 277888b1 | In part. The packer samples by design, but the docs promised the smaller form, and that sentence was weakened | **No, it was eased.** A sampled chunk is checked only on one seed that passes. As strict would be to compress both ways, or to keep seed 2432 as an expected failure and bound the excess on fresh seeds |
| Those three in fcb2cf2c | As above | Nearly. Seeds 1161, 3003 and 2432 are expected failures with the old limits. The median of five fresh seeds keeps each limit on time. A single fresh seed may take twice as long, and a sampled chunk may be a tenth larger, which is looser than before |
| `NumberedPartsTest.aChecksumOfTheSameRun…` | No | Stricter: `LostPartsTest` has both cases through the command, in six layouts |
| `LostTablesTest.aTableIsLostOnly…` | Yes. It took a silent origin for one that has the table | Yes: the same assertions, and new ones for silence |
| `LostTableStoriesTest`, `LostSnapshotTest`, `AdmissionStoriesTest`, `RolloutTest` | No | Stricter: expected failures must now pass, with the same limits |
| `OvertakeTest`, `AdmissionTest`, `UnreadRecordsTest`, `OldFilesTest`, `StagingTest`, `AdoptionTest`, `PeersTest`, `KafkaNightsTest`, `ServedTest`, and shared helpers | No | Yes: new cases and signatures |

## From 04be3d59 to 5b30c514

A model that wrote none of these checked them, and five earlier commits again. None was eased.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `AdmissionStoriesTest.aHostThatIsLeftOnARetiredVersion…` in b7d7ce8d | Yes. A run that printed the keys shows that, on version 2, it picks `user-94` in both turns. The second rots nothing, so no repair can follow | Yes: two rots and two repairs, with the same seed, limits and assertions. The other three picks are unchanged |
| `RestartStoriesTest.aVetoedVersionIsReviewedAgain…` in 738d296a | Only its name | Yes: the same steps and assertions. It can now pass by the saved veto, so `aHostThatHasNeverHadATable…` is what shows that a first load is reviewed |
| `AdmissionTest.aRollbackSetsAsideWhatABuildBrought…` in 0fc22aa8, and `AdmissionStoriesTest` in 8ba03160 | No | Stricter: an expected failure must now pass in each. The one that 8ba03160 adds is a listed issue |
| `RolloutTest.aNewLeaderWaitsForAWave…` in b0a85cbf | No | Stricter: the old case must now pass, and so must two more |
| `LostTablesTest` and `LostTableStoriesTest` in 91d090f8 | In part. A silent origin counted as one that has the table, which was the bug | Yes: the assertions stay for an origin that has it, silence has its own case, and an expected failure must now pass |
| `NumberedPartsTest.aChecksumOfTheSameRun…`, which 0207c8e0 removed | No. The check moved to another class | Yes: `LostPartsTest` has both halves. It lacks the old case's very names, such as `part-00002-9f3a.csv`, and the real command treats those as the old case asked |
| `ServedTest` in 2c003c39, `StagingTest`, `AdoptionTest`, `PeersTest` and `Story` | No | Yes: new cases and signatures |

## From 5b30c514 to 933ac02a

A model that wrote none of these checked them, by reading only. None was eased.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `ServedTest.aLostNumberThatIsTakenAgainUnseen…` | Yes. Its two catalogs looked just like a fresh snapshot of one version, which is no fork | Yes: the same waits and assertion, and it must now pass. Its input changed, as the versions carry their times. It says nothing of a version whose time is unknown |
| `BookmarksTest.aCopyOfTheOldPlace…` | In part. Its bookmark lacked the `follow/` that a file's has, which now selects the rule | Yes: the same steps and assertions. One read still names `feed`, and gets the same number, 2 |
| `ChainTest.aSourceThatIsRetired…` | No | Stricter: it must now pass, and the source must come back with its next record |
| `WriteResumeTest.aRunThatWasCutOff…` | No | Stricter: it must now pass, and the command must say "already saved" |
| `LostTableStoriesTest.damageToTheLiveManifest…`, `KafkaNightsTest.recordsThatComeBackAfter…` | No | Stricter: expected failures must now pass, with the same steps and limits. `KafkaNightsTest` gains one, for a loss that 0.2.0 saw |
| `KafkaCutOffNightsTest` | No | Yes. Its brokers keep a silent member of the newer group protocol for longer, which helps no test to pass |
| `HttpProxy` | No | Yes: posing as an old release, it also hides the new `/v1/runs` |
| `RestartStoriesTest`, `AdmissionStoriesTest`, `ServedNoteTest`, `OvertakeTest`, `OldFilesTest`, `LostPartsTest`, `PipelineModelTest`, `TableReaderTest`, `Samples` and `WholeLog` | No | Yes: new cases and signatures |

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

A second run took out ff133492, 1f48f7b5 and 788e50e9 together. Their ten new tests, and `ReloadTest.aSourcesMarkIsCarried…`, all failed.
