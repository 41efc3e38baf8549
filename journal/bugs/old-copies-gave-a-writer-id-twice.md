# Origins from old copies gave a writer id twice

**Found by** an independent test of the core.

**How it showed.** A `Writer` that had taken its id after the copies shared it with a new one. 21 increments were confirmed, and the counter was 11.

**Cause.** An id was the log id and a counter, and both come back with an old copy.

**Fix.** The origin that is asked draws 63 random bits for the id. Entries of earlier releases have none, and make the ids that they made.

**Tried and dropped.** The entry's time was weighed in their place: the ledger's clock stands still while a leader's is behind it.

**Test.** `WriterTest.originsThatWentBackGiveNoIdTwice`.

**Cost.** Ids are 17 characters longer.
