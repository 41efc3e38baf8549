# A dropped table's rows stayed in the Raft snapshot

- **Found by** an independent test of origins.
- **How it showed:** Thousands were there three minutes after a drop during a large write.
- **Cause:** The pieces of an unfinished entry went only at a new term.
- **Fix:** A table that is not in the directory keeps none.
- **Test:** `known-issues/src/test/origins/drop-during-large-write-leaves-its-rows.py`.
