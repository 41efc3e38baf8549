# A truncation doubled records on a standby

**Found by:** An independent test of the operator's tools.

**How it showed:** With a connector at each cluster, Kafka lost 20 records and 50 then came at once. The standby had 100, and the
follower went on.

**Cause:** The first write reached past the lost tail, so it was not marked as a rewind, and passed for a replay.

**Fix:** A repeated write is a replay only if it has one offset, which the source has not used again here. Any other that is not marked as a rewind is refused if
a feed here has come that far, and the follower stops as documented.

**Tried and dropped:** Refusing marked rewinds by the same rule stopped a follower whose local feed had long ended, in `FollowTest`.

**Test:** `AdmissionTest.aWriteThatReachesPastALostTail…`, which fails without the fix.

**Cost:** None.
