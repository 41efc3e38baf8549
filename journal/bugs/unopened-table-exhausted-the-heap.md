# A table that could not open ran its origin out of heap

- **Found by** an independent test of the origins.
- **How it showed:** A follower with a heap of 256 MB exited after 120 MB of writes to that table.
- **Cause:** Such an origin can take no Raft snapshot. Raft let it hold 256 MiB of entries whatever its heap, and the table's queue outlived even the leader's snapshots.
- **Fix:** Raft holds at most an eighth of the heap, and a snapshot from the leader replaces the queue.
- **Test:** `SizesTest` checks the bound.
- **Cost:** Under 2 GiB of heap, snapshots are more frequent. At the bound, that origin's other tables wait for the leader's next snapshot.
