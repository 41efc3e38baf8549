# Three tests set limits that only most seeds keep

**Found by:** Running the tests that draw a fresh seed on hundreds of seeds each.

| Test | How it showed | Cause |
|---|---|---|
| `RegionsTest.anOriginInTheRegionIsItsOnlyWayAcross` | 4.03 s for a limit of 4, on 1 seed of 189 (1161) | All blocks but one had come after 3.1 s. That one was on a lane that TCP had slowed to about 40 KB/s. Random loss has no worst case |
| `RegionsTest.oneCopyCrossesForAllZonesAndFillsTheSubscribersLinks` | 4.55 s for a limit of 4.45, on 1 seed of 1,193 (3003). The median is 3.74 | The same tail |
| `CompactRowTest.everyWayOfReadingAChunksRowsGivesTheirTags` | A chunk was 0.1% larger than with canonical rows, on 2 seeds of 1,613 (2432, 2629) | The packer judges a large chunk by its first 96 KiB, which may be unlike the rest. Of 37,614 such chunks, 11 came out larger, by at most 1,104 bytes |

**Fix:** The tests were wrong to ask this of every seed. Each limit is unchanged. The two on time now hold for each of seeds 1 to 10, and the one on size for 100 given chunks
and for every fresh one that is compressed both ways. All else that the three tests check still runs on a fresh seed.
On five fresh seeds the median time must keep the limit, and none may take twice as long. A fresh chunk that is sampled may be a tenth larger.
Seeds 1161, 3003 and 2432 stay, with the limits as they were, as tests that are expected to fail.

**Not done:** Requesting a late block on a second lane sooner would shorten the tail but not bound it, and once drew 1.3 to 1.4 copies: see [regions](../regions.md).
Compressing every chunk both ways would slow every build for those few bytes.

**Cost:** The suite takes about 35 s more of one core.
