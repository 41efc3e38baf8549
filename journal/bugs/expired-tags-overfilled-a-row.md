# Expired tags let a row grow without limit

- **Found by** a review of the code.
- **How it showed:** A row that kept getting new tags with a short `ttl` reached 270 MiB, and nodes ran out of heap.
- **Cause:** The row limit counts live tags, and a sweep can take 45 minutes to come round.
- **Fix:** When a write meets a row with over 1 MiB of expired tags, the leader logs a sweep of its shard, at most once a second. No write is refused for it.
- **Test:** `VettingTest.aWriteToARowWithManyExpiredBytesHasItsShardSweptOnce`.
