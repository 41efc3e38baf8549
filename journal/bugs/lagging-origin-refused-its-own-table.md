# A lagging origin said that its own table belonged to another cluster

- **Found by** an independent test of the origins.
- **How it showed:** A write pinned to a re-created table got 421 `wrong_log`.
- **Cause:** The origin compared the pin with the dropped table's log, without catching up.
- **Fix:** Before it refuses a pin for a named table it catches up, and answers 503 if that table was dropped.
- **Test:** The script `leads/lagging-origin-calls-its-own-table-another-cluster`.
