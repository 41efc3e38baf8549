# A very large write misses the 5 s (open)

**Found by** reading the guarantees against the brief.

**How it showed.** In `LargeWriteTest`, a write of 12 MB takes 10.6 s to reach the eight children of a relay on 100 Mbit/s.

**Cause.** The link. The simulator models no processors, so cores play no part.

| Children, Mbit/s | The relay sent, MB | One copy each needs, s | Its three copies in need, s | Measured, s |
|---|---|---|---|---|
| 8, 100 | 96.6 | 7.7 | 2.9 | 10.6 |
| 8, 1,000 | 96.4 | 0.77 | 0.29 | 1.08 |
| 4, 20 | 48.3 | 19.2 | 14.4 | 33.6 |

The link is never idle, and no child is sent anything twice. The copies in are the product's choice: a relay takes the stream from three parents, so that a frozen one delays nothing. Without them the test would still take 8.6 s.

**Fix.** None, and none exists in this design. The bytes are random, so no coding shrinks them.

| Whoever sends the copies | The least time |
|---|---|
| The relay | 8 × 12 MB at 100 Mbit/s: 7.7 s, with no copy in and no overhead |
| The origins too, which this test's unlimited links would allow | It only moves the limit. The largest write to 5,000 subscribers is 84 GB, so the servers' links would need 134 Gbit/s between them |
| Subscribers, trading live batches | A second live protocol, which was not tried. Each subscriber must still receive 16 MiB, so one with under 27 Mbit/s misses the 5 s in any design |

A subscriber's time to apply a large write comes on top, and was not measured here.

**Test.** `oneLargeWriteArrivesWithinFiveSeconds` is unchanged, and expected to fail. `aLargeWriteTakesWhatTheLinkNeedsForOneCopyEach` holds the three cases above within 5% of the link's time.

**Cost.** None. Staleness says what happens.
