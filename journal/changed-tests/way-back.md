# A rollback after the way back

| Old test | New test | Why it is as strict |
|---|---|---|
| `AfterTheWayBackTest.aRollbackThatLacksTheWriteIsReportedUntilItIsUndone` | `theWriteIsGivenUpOnlyByForceAndARollbackBringsItBack` | The old one needed the loss to happen. That rollback is now refused, which `aRollbackDoesNotRemoveTheWriteUnasked` asserts. The way back to the write is still checked |
| The end of `BesideReleaseThreeNightsTest`, which saw 0.3.0 report the loss | It follows the new step 4, sees the rollback refused, and compares all rows after the furthest one that is left | It asserts no loss, where the old one asserted a warning |

A second reading found both as strict for these writes: each compares exact rows where the old one did, and adds the refusal. The old pair were also the only tests to name the
`rolled_back` record, which a feed's source still gets. `RolledBackStartTest` now asserts that.
