# A restarted relay took a dropped table back

- **Found by** an independent test of the fixes.
- **How it showed:** With the origins down, a relay fetched the rows of a table that it had deleted, from a relay that had missed the drop.
- **Cause:** It remembered drops by name, and only in memory.
- **Fix:** It notes the dropped logs' ids on its disk before it deletes their files. Relays list each table with its log, so the next table of that name is still taken.
- **Test:** `RelayWithoutOriginsTest`.
- **Cost:** A file of at most 160 kB. A relay that never heard of the drop still takes the table, as it cannot tell it from a live one.
