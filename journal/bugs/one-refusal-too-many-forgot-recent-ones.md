# One refusal too many forgot recent ones

- **Found by** an independent test of refusals.
- **How it showed:** After 100,001 refused records, a late copy of the latest 5,000 was saved.
- **Cause:** At the cap the origins forgot all of one source's refusals. Those of writers had the same fault.
- **Fix:** Both are kept in `Verdicts`, which forgets the oldest one alone, once the strict rules are on. Each has a serial number in the snapshot, as 0.4.0 stored no order.
- **Test:** `LateCopiesTest.oneRefusalTooMany…` and `.andOnlyTheOldestOfASource`.
- **Cost:** A few bytes in the snapshot for each refusal.
