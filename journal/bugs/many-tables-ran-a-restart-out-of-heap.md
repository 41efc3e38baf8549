# A sidecar with 110 small tables ran out of heap at a restart

- **Found by** running the scripts of earlier bugs again on 0.5.0. It is a race: the script held once on unmended code, and then three of four restarts died.
- **Cause:** A heap dump showed two. Each table read 1 MiB of log for its stage, gave up its turn while that came, and kept it in the queue: 100 MB in all. And each table kept the empty shards that it starts with for good, which is 54 MB more.
  The first guess was the chunks of the checkpoints, but those already take turns.
- **Fix:** While many tables wait for a turn, each keeps only its share of a read, and at least one batch. A table lets go of its first shards when it is loaded.
  Holding the turn during the read was rejected, as one table's slow source would then stop the others.
  That was not enough: two of four restarts still died, with the log down to about 40 MB. The rest is small objects, presumably the shards of every table and its stage, as all load at once. `bin/tidemark` now gives each table 1.5 MB, not 0.75, and four of four restarts lived, some through several full collections.
- **Then:** A host makes the first load of twelve tables at a time. A turn lasts two seconds at most, so a large or stalled load holds up no other for long, and a host of ten tables never waits.
  Single restarts of that sidecar on a busy machine, with all at once and with twelve:

  | Heap | Full collections | Seconds to ready |
  |---|---|---|
  | 357 MB, the default | 6; 1 | 19.6; 11.9 |
  | 274 MB, twice | 14 and 10; 5 and 4 | 18.3 and 16.3; 13.5 and 14.2 |
  | 220 MB | 42; 11 | Out of heap; 14.6 |

  With twelve, at most 128 MB was left after a full collection. Garbage still outruns the concurrent collector, so the heap that `bin/tidemark` gives stays.
- **Test:** `StagingAccountTest`, `LogReaderTest`, and the script `many-small-tables-exhaust-sidecar-heap`.
- **Cost:** A host with dozens of tables on a small heap reads some log more than once while they all load. A sidecar's heap has 0.75 MB more for each table.
