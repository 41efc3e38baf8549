# An ordinary publish cut attached views to one second

- **Found by** an independent test of attached readers.
- **How it showed:** Views expired after 1.1 s, with ample memory.
- **Cause:** A stage waits for the memory of the version that was kept, and shortened views to get it.
- **Fix:** It waits out their lifetime, unless memory is short or the host is not serving.
- **Test:** `SharedTableTest.aStageThatWaitsOutTheViewsReusesTheMemoryOfTheLast`, which required the short wait before.
- **Cost:** On an agent, a refresh within an hour of a large one starts up to 9 s later.
