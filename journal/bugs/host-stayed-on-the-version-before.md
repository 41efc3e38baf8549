# With every origin frozen, a host stayed on the version before

- **Found by** a fault run, once (`no-origins`, seed 910).
- **How it showed:** A host that had missed a version waited 30 s, and then served the one before, beside a relay that had the new one.
- **Reproduced** in the simulator with five frozen origins and 11 of 12 relays frozen, in 2 of 10 seeds. It was not in 108 seeds with fewer frozen relays.
- **Cause:** A starting host changes from the delta to the snapshot only once it has tried every origin, and frozen sources slow those tries. If its 30 s ran out first, it started on the old version. It then counted as a serving host, which waits for an origin's digest, so it stayed there for the whole outage. What delayed seed 910 is not known.
- **Fix:** A host that has heard no origin since it started goes on taking the snapshot from a relay, though it already serves.
- **Test:** `StartWithoutOriginsTest.aHostThatStartedOnTheVersionBeforeTakesTheMissedOneFromARelay`, and the case after it.
- **What remains:** It still starts on the old version after 30 s, as the guarantees say, until the new one is loaded.
