# A write that timed out was saved over a newer one

- **Found by** an independent test of the origins.
- **How it showed:** A paused origin woke, and passed on a `put` that its `Writer` had given up before a later one was acknowledged.
- **Cause:** The writer took a new id, and the old id's next number stayed free.
- **Fix:** Before it uses a new id, the writer fills every doubtful number of the old one with an empty write. Origins of any release take that.
- **Test:** `GivenUpWritesTest`.
- **Cost:** The first write after a failure waits one round trip for each request that failed.
