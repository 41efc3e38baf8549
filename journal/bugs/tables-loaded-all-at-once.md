# Tables that loaded or caught up together ran nodes out of heap

- **Found by** an independent stress test and a test of the stream.
- **How it showed:** A sidecar could not load ten tables of 21 MB. An origin or sidecar could not start after one large write in each of many tables, and a new relay could not fetch those writes.
- **Cause:** The bounds on unpacked chunks, unpacked log and large batches being fetched were each for one table.
- **Fix:** A node's named tables take a `Turn` at each of the three, in order of arrival. There is one place for each 512 MiB of heap. A turn lapses after 3 s without use, so that a table which waits for a peer stops no other.
- **Test:** `SharedHeapTest` checks the order, the lapse and a drop. The heap itself was checked on real nodes.
- **Cost:** Many tables load more slowly on a small heap, and a write of 5,000 changes or 2 MiB may wait for those of other tables. Smaller live writes never wait.
