# An agent's shared file kept erased keys

- **Found by** an independent test of backups and erasure.
- **How it showed:** All 20 erased keys of a table of 80,000 rows stayed in the file as plain text, even after a restart.
- **Cause:** A tombstone holds its key, and tombstones were dropped only once they were an eighth of a shard.
- **Fix:** Each scrub of a shard has its tombstones dropped, also beside a staged version that waits for its turn.
- **Test:** `SharedTableTest.anErasedKeyLeavesAShardThatHasManyOtherRows`.
- **Cost:** A shard that had a deletion gets a new index once in each pass of the scrub.
