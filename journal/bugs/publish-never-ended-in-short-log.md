# A publish had no result in the audit's `short-log`

**Found by** the audit, with seed 6017.

**How it showed.** One publish had no result in 120 s. There was no majority for part of that time, and the run shared its 6 cores with another run and a build.

**Cause.** Not known: that run's record was not at hand. [A damaged build](publish-waited-for-a-damaged-build.md) looks the same, but nothing shows that it was one.

**Fix.** None.

**Test.** `python3 -m audit short-log --seed 6017` passed once at 81529f17, on 32 busy cores, with 10 publishes and 4 faults during one. That does not rule out a fault of the product.
