# A `Writer` with a short timeout failed most writes

- **Found by** an independent test of the origins.
- **How it showed:** With a timeout of 1 s and a round trip of 200 ms, three writes in four failed.
- **Cause:** A request held only the writes of a fiftieth of the timeout, and eight may be in flight.
- **Fix:** It holds those of 100 ms if that is more, up to an eighth of the timeout.
- **Test:** `GivenUpWritesTest`.
- **Cost:** Such a write may fail up to 100 ms after its deadline.
