# Many tables' ledgers had no common bound

- **Found by** reading the code, after set-aside records had killed origins.
- **How it showed:** Each of 128 tables could keep 32 MiB of writers' faults, 10,000 sources, and 16 MiB of copied or restored set-aside records on every origin's heap.
- **Cause:** Each limit was made for one table, and a ledger cannot look at another's, as they apply entries at their own pace.
- **Fix:** The leader adds them up, and states a lower limit in its entries once a total is passed (`LedgerRoom`). Ledgers go by that under the strict rules.
- **Test:** `LedgerRoomTest`.
- **Cost:** Past 64 MiB of faults, a retry of an older write that had faults is refused sooner. Sources that a restore, a standby or a build's stamp brings count towards the total but are never refused for it, as their offsets must not be lost.
