# Changes that a second reading found unrecorded

These were made between da560d3a and cc087e73. Their reader wrote none of them.

| Test or check | Change | Verdict |
|---|---|---|
| `PathsAndOutputTest` | Tries `gs://` on every path, and `s3://` on those that do not take object storage. `ABFS://` replaces `S3A://` | Was weaker: it matched only the end of the URL in the message. It matches the whole URL again |
| `StagingTest.aDeltaWhoseWaitingEditsRot…` | Rots an edit as soon as one waits, since workers now prepare them | As strict: the same flipped bit, limit and assertions. It fails if no edit ever waits |
| `WholeLog.shardDigests` | Fails, where it never answered | As strict: no digests come either way, and no older test's assertion changed with it |
| `BidderTest` | Follows the example, which now reads a budget from a second table | As strict: the same four bids. The stale table is now the budget's, so stale users are not tried |
| `PipelinesPageTest` | The page has a fourth example | Stricter: it runs that one too |
| `ReleaseThreeLoadsTest.soIsOneThatHasNot`, `AdmissionStoriesTest.aHostThatHasFilledItsCapRepairsRot` | No longer expected to fail | Stricter |
| `PublicationTest`, a duplicate key and a cancelled job | Give a well-formed digest, for an empty one | As strict: the same refusals |
| `Story` | Its hosts report their history, and the log's staleness | As strict: no assertion changed |
| The simulator's model of a rollback | Has the restored version's rows at every position, and not a draft's | As strict: a rollback is now a switch to that very table |
| The simulator's `NO_FALSE_ALARM` | Excuses a refusal by a host that has changed its slice and is not ready | As strict: no host of an older run changes its slice, and the final check excuses nothing |
| The audit's `recovers` | Excuses an exit with code 0 by an origin that is being removed | As strict: no older scenario removes one |
| The audit's `amnesia` | Becomes `wipe` with fewer than three origins | As strict: every older scenario has three or five |
