# Tests that changed with the rules on files and feeds

| Test | Was | Is, and why |
|---|---|---|
| `UnreliableOrigins`, `GivenUpWritesTest.oneCannotLandAfterALaterWrite` | The stand-in answered any reuse of a number with the first receipt | It refuses other changes under a used number, as real origins do. The test wants that refusal, and the same log |
| `HourlyEditsTest.butDroppingARowThatHasExpiredIsNoEdit`, `norIsDroppingATagUnless…` | Wanted a guess of "expired" from a job that gave no time | Want the refusal, and then the same rows with the time. The first is now `onlyTheJobKnowsWhy…`, and also wants the removal with 0 |
| `LostPartTest.soDoFewerRowsInAsManyParts` | Published a build that removed 160 of 800 rows with no count | Wants the refusal, the same build with a count, and a small removal without one |
| `KafkaNightsTest.oneAnswerCoversEveryPartitionAndTheNextNightNeedsNone` | The next night passed because its producer's timestamps were five days old | Wants it refused, and passed with `read_at` |
| `ExpiringAuditTest.noRightBuildIsRefused` | 12 seeds with the log's deadlines | 12 such seeds, and 12 with the job's own |
| The rig's hourly job | Gave no `expired_by` | Gives 0, as the manual's does |
| `SeamModelTest` | An hourly job that gave no time was never asked for one | If it is asked, it gives its true time. The model and seeds are the same |
| `ListColumnsTest.aMistakeIsNamed` | One file's reader refused a `--prefix` for a plain column | `TableColumnsTest.aPrefixMustFitSomeList` wants the same message, of the whole build |
