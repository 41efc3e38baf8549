# Tests changed for expiry

| Test | Before | Now | Why as strict |
|---|---|---|---|
| `LedgerTest.ticksAndCommandsSeeOnlyTheEndOfTheirEntrysBatch` | The tick equals one with no time | It equals the same with the ledger's time | One more field is compared |
| The simulator's `SAVED_ONCE` | A write belongs after the head at which it was sent | It belongs where the model took it, which it does once | Without sweeps those are the same position |
