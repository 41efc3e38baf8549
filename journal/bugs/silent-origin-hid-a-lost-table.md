# A silent origin kept a table from counting as lost

**Found by** reading, while [the fix for damaged tables](table-damaged-on-every-origin.md) was tested.

**How it showed.** Of three real origins one was dead, and the live snapshot had a flipped bit on the other two. It was never cut again, and a new subscriber did not load.

**Cause.** A silent origin counted as one that has everything.

**Fix.** The origins that answer decide, if they are a majority. The silent one may have a sound copy, so each effect of the verdict was checked:

| Effect | If the verdict is wrong |
|---|---|
| A fresh snapshot | Is as good as the old, since a majority confirms its digest |
| A dropped delta | Subscribers load the snapshot |
| Refused work | Can be run again. An export never changes to another version |
| Readiness without a retired snapshot | It is still wanted, and fetched when the origin returns. `check` says to keep that disk |

**Test.** `LostTableStoriesTest.aDeadOriginDoesNotKeep…`, which was an expected failure, and `.aSilentOriginThatReturns…`; `LostTablesTest.aMajorityDecides…`.
The older case in `LostTablesTest` gave a whole and a silent origin one value, and now stands for the whole one alone. The script on real processes failed before the fix, and holds with it.

**Cost.** A delta whose only sound copy is on an origin that is away for over 11 s is dropped.
