# A `Writer` timed out while the origins loaded their tables

**Found by** the journal's own list of open problems.

**How it showed.** After all origins restart, increments wait for a table. A large one takes longer to load than a `Writer`'s default 30 s, and the writes failed.

**Cause.** Waiting for a table counted as waiting for a dead cluster. And an origin tried such a write again right up to its own deadline, so it could answer 503 `unknown_outcome` in place of 429 `table_behind`.

**Fix.** With the default timeout, a `Writer`'s deadlines stand still while it hears `table_behind`, for up to 10 minutes. A timeout that the program sets counts everything, as before. An origin begins no such try in its last half second.

**Tried and dropped.** Keeping the write at the leader until the table is there was weighed and not built: the `Writer` would time out all the same. The test that asked for it is replaced by one of the `Writer`.

**Test.** `WriterTest.waitingForATable…`, `DeadlineClockTest` and `RouterTest`. The long `LoadingOriginNightsTest` has the public `Writer` wait 35 s for a real origin whose table's files are withheld.

**Cost.** In that time a full queue blocks `write`, and `close` waits, for longer than 30 s.
