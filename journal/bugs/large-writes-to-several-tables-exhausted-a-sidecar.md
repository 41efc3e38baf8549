# Large writes to several tables at once ran a sidecar out of heap

- **Found by** a new test of nodes that are sized by the manual.
- **How it showed:** A sidecar with 128 tables on 781 MB stopped when eight of them took a write of 100,000 changes at once.
- **Cause:** There were three. Every table took a large batch from its parent or its disk as soon as it came, and kept half-received ones for minutes: only unpacking went in turns. The tables' own 95 MB of heap came out of the 192 MB that a load needs. And a table that waited its turn after a full collection was taken for one that had stopped.
- **Fix:** Named tables claim room for a large batch before it comes onto the heap (`LogRoom`). One that a parent sends without room is passed over, and fetched later. `bin/tidemark` adds the tables' heap to the 192 MB, within the 3 MB a table that the manual already asked for. A wait for another table is no stall.
- **Test:** `LargeBatchStoriesTest`. On real processes, 127 tables then took 24 such writes, a restart and a new subscriber. `SizedNodesNightsTest` found it.
- **Cost:** A batch that was passed over crosses the link twice. Several tables together take large batches at a sixth of the heap every 2 s. One table alone never waits, nor does a batch of up to 256 KiB. An embedded subscriber's host must allow for the tables' heap itself.
