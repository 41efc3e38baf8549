# One partition's records were replayed out of order

**Found by:** An independent test of the connector.

**How it showed:** A refused increment and the tombstone after it were both set aside. `replay --all` applied the tombstone first,
and the deleted row came back.

**Cause:** The command went by ids, and the connector sets refused records aside after those that it cannot parse.

**Fix:** The command sorts each source's records by offset.

**Test:** `SeamStoriesTest.recordsAreReplayedInTheOrder…`, which fails without the fix.

**Cost:** None.
