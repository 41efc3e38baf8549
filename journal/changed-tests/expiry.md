# Tests changed for expiry

| Test | Before | Now | Why as strict |
|---|---|---|---|
| `LedgerTest.ticksAndCommandsSeeOnlyTheEndOfTheirEntrysBatch` | The tick equals one with no time | It equals the same with the ledger's time | One more field is compared |
| The simulator's `SAVED_ONCE` | A write belongs after the head at which it was sent | It belongs where the model took it, which it does once | Without sweeps those are the same position |

A second reading found both as strict. `SAVED_ONCE` no longer asks whether the model's head is past the write, but a write has a place only once the model has saved it.
Only runs with expiry put off judging an answer that no origin's stream holds yet.

These changes to the checkers were read too:

| Check | Change | Why as strict |
|---|---|---|
| `Truth`, `Reader` and `Mismatch` | A row is compared as of its view's time | The same for rows without deadlines. A view's time must also never fall, and the final count of rows must be exact |
| The history checker's `SavedOnce` | A sweep is no gap between acknowledged writes | Any other gap is still reported |

## The audit's hash of the log

The audit hashes each line of `log --positions`, less its position, and compares that with what the writers sent. Those lines now have the write's `time`, as designed,
which no writer sends, so every comparison failed. The hash now leaves out `time` too. Every field that it compared before is still compared, and any other new field or line still fails.
`PublishCommandTest` compares one such line whole, and now expects a time in it.
A second reading found both as strict. Neither checks the value of a time.
