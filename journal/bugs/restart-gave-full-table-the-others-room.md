# After a restart, a full table took a healthy one's room

- **Found by** an independent test of agents and attached readers.
- **How it showed:** One of two tables was stuck at a common cap. After a restart it grew, and the other stopped.
- **Cause:** Every share started empty, and the first table to load took the cap.
- **Fix:** The host notes the claims in its file `claims`, and reserves them before any table starts (`ClaimsNote`). An agent also reserves each file's size.
- **Test:** `SubscriberTablesTest.norDoesItAfterARestart`.
- **Cost:** One small write a second at most, while claims change. A host with an empty disk has nothing to go by, so its tables take room as they load.
