# An origin that was cut off confirmed a declaration that it never saved

- **Found by** an independent test of three regions.
- **How it showed:** A feed was retired while a region was cut off, and then declared again there. It got 200. Afterwards there was no feed, and hosts reported 183 ms of staleness.
- **Cause:** A declaration with no token was judged by the origin's old state, in which it was nothing new.
- **Fix:** Every declaration waits until the origin is current.
- **Test:** `StrandedOriginTest`, which failed without the fix.
