# One import under a rate limit failed other writers' writes

- **Found by** an independent test of the origins.
- **How it showed:** The table paid for a large write for 49 s, and a `Writer` gave up after 30.
- **Cause:** The default timeout ran on during `rate_limited`.
- **Fix:** It stands still then, for up to ten minutes, as it does while a table loads.
- **Test:** `DeadlineClockTest` covers the standing still. The rest was run on real processes only.
- **Not done:** The other writers still wait until the import is paid for.
