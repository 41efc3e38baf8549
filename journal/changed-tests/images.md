# Tests that changed with images and passes

| Test | Change | Why it is as strict |
|---|---|---|
| `AdmissionStoriesTest.soIsRotOnAVersionWhoseSnapshotTheOriginsHaveDropped` | Its host's disk stays full when files are deleted | It shows an open bug of a host that has no checkpoint of its version. The simulated disk was full only at its size of that moment, and a second try at a checkpoint came to fit where the log had been. The bug is unchanged, and the test fails again as it is expected to |
| `LookaheadTest.aStageUsesNothingThatWasWorkedOutForARowWhichHasSinceChanged` | Replays by a pass, as the stretches that it drove are gone | The same log, pins that expire, and the same digest and scrub at the end. Its tasks now also run in any order |
| `StagingTest`, by `WholeLog.parts` | Its stages take even one change in a pass | The test rots a delta's edits while they wait for a worker. A single change no longer goes to one by default. No assertion changed |
| `RollbackSwitchStoriesTest.theFormerCheckpointStaysThoughTheLogIsWrittenBehindTheTable` | A file of the log goes by its first position | It still requires that every file stays. The open one was closed, and so renamed, in that very second |

A second reader finds all four as strict. `ExpiryModelTest` and `TableModelTest` also replay some rounds by a pass now, against the same models, and the simulator's hosts take a pass from 8 changes.
