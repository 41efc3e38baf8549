# A sidecar with 110 small tables ran out of heap at a restart

- **Found by** running the scripts of earlier bugs again on 0.5.0. It is a race: the script held once on unmended code, and then three of four restarts died.
- **Cause:** A heap dump showed two. Each table read 1 MiB of log for its stage, gave up its turn while that came, and kept it in the queue: 100 MB in all. And each table kept the empty shards that it starts with for good, which is 54 MB more.
  The first guess was the chunks of the checkpoints, but those already take turns.
- **Fix:** While many tables wait for a turn, each keeps only its share of a read, and at least one batch. A table lets go of its first shards when it is loaded.
  Holding the turn during the read was rejected, as one table's slow source would then stop the others.
  That was not enough: two of four restarts still died, with the log down to about 40 MB. The rest is small objects, presumably the shards of every table and its stage, as all load at once. `bin/tidemark` now gives each table 1.5 MB, not 0.75, and four of four restarts lived, some through several full collections.
- **Still open:** The heap for loads grows with the number of tables. Loading only a few at a time would end that, and was not built.
- **Test:** `LogReaderTest`, and the script `many-small-tables-exhaust-sidecar-heap`.
- **Cost:** A host with dozens of tables on a small heap reads some log more than once while they all load. A sidecar's heap has 0.75 MB more for each table.
