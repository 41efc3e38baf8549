# A region's second origin drew a copy of its own

**Found by:** The audit's `regions`, seed 2, on four crowded cores.

**How it showed:** 2.18 copies of the first table entered the region with two origins.

**Cause:** The second origin waits 3 s for blocks from the first. In the simulator the two are not linked for most of that time: they refuse each other while neither has the manifest, two far sources then fill
their places, and they dial again only after 2 s without a block. One slow second is then enough, and a small table is requested all at once. The run's logs do not show its links.

**Fix:** An origin with only far sources also dials those of its region, as soon as it has the manifest. It waits 10 s for a first origin that has joined.

**Tried and dropped:** The longer wait alone changed nothing, which is how we saw that they were not linked.

**Test:** `RegionsTest.theSecondOriginInTheRegionWaitsForAFirstThatIsSlow` drew 2.0 copies before.

**Cost:** If the first origin lives but cannot fetch, the second starts 7 s later.
