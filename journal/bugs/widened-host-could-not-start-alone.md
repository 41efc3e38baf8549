# A host that was just widened could not start without the origins

- **Found by** an independent test of subscribers.
- **How it showed:** Killed a second after it was live, it stayed unready.
- **Cause:** The new groups were only in memory until a checkpoint 10 s later.
- **Fix:** It writes that checkpoint at once, and before it is ready.
- **Test:** `SliceStoriesTest.aHostThatIsKilledAsSoonAsItServesAWiderSliceRebuildsItWithNoSource`.
- **Cost:** Such a start takes about 4 s more for each GB. A failing disk does not hold it up, and a slow one by 10 s plus 20 s for each GB.
