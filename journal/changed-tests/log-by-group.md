# Tests changed for the log by group

`Batch.of` now makes the layout whose chain covers the groups, so every test that makes its own batches runs on that. Tests of earlier releases' data still get the plain one from the ledger.

| Test | Change | Why it is as strict |
|---|---|---|
| `CursorsTest`, where an entry of release 0.1 is applied | It compares with `PlainLayout.batch` | That is the code that `Batch.of` was, so the chain that it expects is the same |
| `FieldsTest.aManifestOrBatchThatNeedsAMissingFeatureIsRefusedByItsName` | It tries both layouts | The old case is unchanged, and one is added |
| `PublishCommandTest`, where it reads `log --positions` | The line ends with `"writer":"w"` | It still matches the whole line |
| `rolling_upgrade.py` | It also rolls a host of a slice, and reads it throughout | Every earlier check stays. The followers come one step later, so each is now ended by the other signal |
| `CatchUpRoomTest`, `StretchTest`, `EvictedLoadsTest`, `Forger` | They pass one more argument, or share a helper | Only the signatures changed |
| `WriterNamesTest` | It waits for `/readyz` before it writes | On a busy machine its first write came before `release-5`, when the log names no writers. It expects the same names |
| `CodebookTest`, `SegmentsTest`, `QuestionsTest`, `SealedDownloadTest`, `MessagesTest`, `CursorTrackerTest` | They pass a `Selection` or a `CursorMove` | Only the signatures changed |

A second reader compared each row with the diff from 5d53f82f. All are as strict.
