# A read at an origin once lacked a saved write

**Found by:** The audit, once, under heavy load.

**How it showed:** `POST /v1/read` at an origin answered without a change that had been acknowledged before it was sent.

**Cause:** The read waited for the table's position, which moves a few instructions before its views do.

**Fix:** Release 0.2.0 has it (6c0319f3): the read goes by the position of the view that it has opened. It had no test.

**Tried and dropped:** No hook lies between the two steps, so the test holds the table just before them and moves the position by hand.

**Test:** `OriginReadTest`.

**Cost:** None.
