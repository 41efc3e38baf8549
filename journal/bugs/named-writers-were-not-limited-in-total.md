# Named writers, and the sources of stamps, were not limited in total

- **Found by** a developer, by reading.
- **How it showed:** 128 tables could have 1.28 million of each on an origin's heap.
- **Cause:** The room that the leader gives each table's ledger covered only the sources that writes bring.
- **Fix:** It covers these too, under the strict rules.
- **Test:** `LedgerRoomTest`.

## Those that a restore or a standby brings

- **How it showed:** By reading. Tables from several clusters could be gathered in one, past any total.
- **Fix:** Once all tables have 300,000 sources or 300,000 named writers, the leader's entries say so. The ledger then refuses a part of a seed, or a copy, whose new names would take its table past 1,000.
  No offset is lost: the restore stays unfinished, or the standby behind, until there is room. The limit is above what writes can bring one cluster to, so its backup fits in any order.
- **Test:** `LedgerRoomTest`.
- **Cost:** One optional field of an entry, which counts under `strict-rules`.
