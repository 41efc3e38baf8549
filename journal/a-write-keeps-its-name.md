# A write is named once, and keeps its name

Blocks and reverts go by names. Six bugs came from a name that was lost, never given, or not the one that the operator had been shown.

## Feeds

| Option | Verdict |
|---|---|
| Log each write's feed | It changes the layout of batches, and says nothing of what is logged already |
| Take `tags-7` for a source of `tags` | A guess, and a wrong one would revert another writer |
| Refuse to retire a blocked feed | Its lag makes every read stale, so the operator needs to. And it leaves the revert as it was |
| Remember what each source was retired from | Chosen. It changes the ledger, so it waits for `release-5-1` |

A followed file needs no state, as its feed's name ends with its bookmark's. The leader declines such a write at once, and the ledger refuses it from `release-5-1` on.
A revert is stored under the follower's own name, so that every release reads it the same way.

## Constructors

The plan was to delete the constructors of `Save` and `Write` that leave the name out. Tests use them in 75 places, and so do the parsers, where there is no name yet.
So `ArchitectureTest` lets only the parsers and decoders make a `Save`. All others change one with `withParts` or `withClaim`, which keep the rest.

## Reverts in the history

The history keeps a thousand versions. A revert must stay while the log has its changes, but keeping it alone is wrong: if a rollback of it were dropped, it would stand again. So all versions since stay with it.
