# One silent origin all but stopped another's copy of the log

**Found by** an independent test of the origins.

**How it showed.** With the first of five origins frozen, a replaced one copied 5 MB in a minute.

**Cause.** Each answer of 192 KiB was first asked of the first name, and of the next only after 2 s.

**Fix.** An origin asks first whoever answered last.

**Test.** `OriginLogTest.aSilentPeerCostsACopyOneWait`. With the fix taken out, it fails.
The case that showed it, on real processes, failed before the fix and holds with it.

**Cost.** None.
