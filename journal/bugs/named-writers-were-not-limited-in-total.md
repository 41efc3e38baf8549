# Named writers, and the sources of stamps, were not limited in total

- **Found by** a developer, by reading.
- **How it showed:** 128 tables could have 1.28 million of each on an origin's heap.
- **Cause:** The room that the leader gives each table's ledger covered only the sources that writes bring.
- **Fix:** It covers these too, under the strict rules.
- **Test:** `LedgerRoomTest`.
- **Cost:** A restore or a standby still takes all that it is given, as a refusal would lose offsets. Those were limited in the cluster that they come from.
