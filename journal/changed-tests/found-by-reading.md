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

## Between 0a895418 and 7136868f

Their reader wrote none of them. Renames, new arguments and added assertions are not listed.

| Test or check | Change | Verdict |
|---|---|---|
| `AgentNightsTest`, its load and limits | 30,000 rows for 50,000, a pause of 5 ms between writes for 2 ms, and of 2 ms between Java reads for 50 µs. An agent had two minutes for one, and did not have to log a takeover | **Was weaker**, in a fault test. All five are restored, and it passed |
| The same, its story | Publishes and rolls back in one wave, beside the kills, and waits up to five minutes for a version and three kills. It waits for the reader to be current at the end, not after six of eight kills. The whole test may take three hours | Looser there, and kept: it must kill agents that have not caught up, and several at once. It gains two kills, a reader in C, whole rows and a bound on the file. Staged rollouts under killed agents are left to `rig faults --attached` and `rig sim --attached` |
| The simulator's reader | Passed over a loaded table with no log id, which a takeover has at first | Was wider than it needed to be. It now does so only while the host is unready |
| The simulator's `SAME_STATE` | Compares only the catalogs of two origins that have applied different erasures | Looser there, with reason: an erasure moves the state without a command. Runs without erasures are checked as before |
| The simulator's `NO_CASCADE` | Is not checked with `--erasure` | As strict for every older run |
| The simulator's builds | An edit also states the row's earliest deadline | As strict: the rows and checks are the same |
| The simulator's `ERASED` | Does not look for keys that the model has live | Right: origins that went back may have lost the erasure |
| `rig faults` | Every second round builds with `--changed-only`, once the last version is live | The workload changed, to cover that feature, so a campaign has half as many whole builds. Faults, draws and limits are the same. Since restored: that needs the flag `--changed-only` |
| The rig's `whole-states` and `saved-once` | Pass over positions past the log that was read | As strict for answers: `recovers` fails the run for any that cannot be judged. A run that cannot read its log to the end stalls |
| The rig's `whole-states` | Expects "not held" outside a slice | As strict: a whole table that says so fails |
| The rig's reader of the log | Waits 30 s for a call, not 5 s | As strict: it always tried again, and the run's limit is the same |
| `ExpiryWeekNightsTest` | Has three origins for one, and wants version 7 or later for exactly 7 | Looser in that guard of its set-up. The limits on rows and memory are the same |
| `AdoptionNightsTest` | Also runs with a slice | As strict: a whole table has the same bound |
| `DashboardTest` | Retries while a page loads | As strict: the same texts within 30 s |
| `Traces` | Its search moved to `Residue` | The same code |
| `ManifestMemoryTest`, `OtherLanguagesTest`, `WatchTest`, `.ci/check-release` | Also check the agent's manifest, Java's scan, a watch that goes on unprompted, and links and JDK modules | Stricter |
