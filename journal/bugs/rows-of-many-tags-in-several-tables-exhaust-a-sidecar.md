# Rows of very many tags in several tables run a sidecar out of heap

- **Found by** a developer, with nodes that are sized by the manual.
- **How it showed:** A sidecar with 127 tables and 286 MB of heap exited when eight of them each took a row of 400,000 tags. That was one run. Rows of one 4 MiB value had held, also through a restart.
- **Cause:** The buffers of each table's writer, its helpers and its scrub grew to the largest row that they had met, and never shrank. That kept several copies of the row on the heap for each table, on origins too. The dictionary was not at fault.
- **Fix:** A table drops buffers of over 128 KiB after each step. A row in pages is hashed in a buffer of its own.
- **Test:** `KeptBuffersTest`. `SizedNodesNightsTest` now passes, and accepts no exception. It loads 16 of its 128 tables. A run that gave all 128 a row of 4 MiB, and then one of 400,000 tags, passed too.
- **Cost:** A step that handles such a row whole allocates its buffers anew. Any other step adds up eight array lengths, which was not measured.
