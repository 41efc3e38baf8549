# Quiet tables kept their last write on the heap

- **Found by** an independent stress test and a test of the stream.
- **How it showed:** Loading tables one after another killed a sidecar at the 16th, and a relay and an origin at about the 40th. Ordinary writes to 110 tables killed a sidecar too.
- **Cause:** A window evicted only when a batch came, the cache of old log always kept one stretch, and a subscriber's windows had no share of the heap.
- **Fix:** Each tick trims a window to its table's share, sparing only batches under a second old. A stretch past the share goes once nobody reads it. Subscribers divide the heap as relays do.
- **Test:** `HeapShareTest`.
- **Cost:** With many tables, a reader that is over a second late for a large write gets it from the disk. A node with one table is as before.
