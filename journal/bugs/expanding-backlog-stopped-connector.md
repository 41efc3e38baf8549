# A backlog of expanding records stopped a connector

- **Found by** an independent test of the connectors.
- **How it showed:** Every start failed with "a write may hold at most 100000 changes".
- **Cause:** Writes were cut by the bytes of the records, and not by what they became.
- **Fix:** A write is halved until its changes and copies fit.
- **Test:** `KafkaUnusableTest.aBacklogThatGrowsPastOneWriteIsSavedInSeveral`.
