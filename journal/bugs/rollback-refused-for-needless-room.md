# A rollback was refused for room that it did not need

- **Found by** an independent test of rollbacks.
- **How it showed:** With little room above the reserve, `rollback` answered `no_room`.
- **Cause:** An optional delta was held to the same check as a version.
- **Fix:** An optional delta that does not fit is left out.
- **Test:** `ChainDraftTest.aRollbackDoesWithoutADeltaThatDoesNotFit`.
- **Cost:** Hosts that no longer keep the restored table then download it whole.
