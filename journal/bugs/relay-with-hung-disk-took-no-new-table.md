# A relay whose disk hung never carried a new table

- **Found by** an independent test of relays.
- **How it showed:** The table stayed at `it has no catalog yet`.
- **Cause:** It looked for parents only after reading its disk.
- **Fix:** A relay goes on after 10 s, and still takes what the disk holds if that answers before any other node. A subscriber waits as before: its disk may hold the last copy of a lost log, which starting empty would delete.
- **Test:** `RelayOutageTest`.
