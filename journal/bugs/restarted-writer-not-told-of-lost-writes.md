# A writer that started again at 1 on a standby was not told of its lost writes

- **Found by** an independent test of earlier leads.
- **How it showed:** The standby went back to an old disk, and took the new number 4 for the one after the copied 3.
- **Cause:** A copied name had two open countings.
- **Fix:** It has one. A rule in the ledger alone was not enough, as the case ran before `strict-rules` was enabled, so the leader declines the write too. A writer goes on after its copied number, or takes a new name.
- **Test:** `WriterTakeoverTest.aWriterStartsAgainAtOneOnlyUnderANewName`. The other stories there that restarted under a copied name now go on with its numbers or take a new name, and check the same sums.
- **Cost:** A restart at 1 under a copied name gets `writer_not_copied`.
