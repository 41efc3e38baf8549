# After a second restore, a `Writer` kept quiet about lost writes

**Found by:** An independent test of restores.

**How it showed:** A whole backup was restored and given up, and then an older one. 99 of 100 confirmed increments were gone, and `close()` was clean.

**Cause:** Each move to another log forgot what had been confirmed, also one that lost nothing.

**Fix:** The writer keeps its last position in each log that it has left.

**Tried and dropped:** Nothing.

**Test:** `LossesTest`.

**Cost:** None.
