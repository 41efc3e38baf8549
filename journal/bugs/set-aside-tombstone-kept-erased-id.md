# A set-aside tombstone kept an erased user's id

- **Found by** an independent test of what the connector assumes.
- **How it showed:** The mapping made its key from the value, and the tombstone's key outlasted the erasure.
- **Cause:** A tombstone of an unknown row kept the error `tombstone`, which an erasure searches as text.
- **Fix:** It is set aside as `no_key` or `undecodable`. A line before its key shows a replay that it is a tombstone.
- **Test:** `KafkaFormatsTest.aTombstoneOfAnUnknownRowCanBeReplayedUntilAnyErasure`.
- **Cost:** Tombstones that an earlier release set aside are not marked.
