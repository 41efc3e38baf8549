# A lone origin without its journal and its mark deleted all named tables

- **Found by** an independent test of the origins.
- **How it showed:** It began a new log, and swept every folder that the new directory lacked.
- **Cause:** Only the default table's chunks counted as signs of an earlier log.
- **Fix:** A lone origin exits if it finds a named table's folder and its journal has never had one.
- **Test:** `LostJournalTest`.
