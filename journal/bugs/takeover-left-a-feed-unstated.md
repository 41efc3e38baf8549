# A takeover did not state the feed of a source that had read nothing

**Found by** `CursorsTest.aBookOpenedAtAnyPosition…`, whose seed is fresh in each run.

**How it showed.** After a takeover, a subscriber's cursor for a source at offset -1 named no feed, and the ledger's did.

**Cause.** The takeover had the next batch state only sources at offset 0 or later.

**Fix.** It states every source that exists.

**Tried and dropped.** Nothing.

**Test.** `CursorsTest.aTakeoverStatesTheFeed…`.

**Cost.** None.
