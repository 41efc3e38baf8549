# A `ttl` of `6M` was six minutes

- **Found by** an independent test of clients and input files.
- **How it showed:** Tags that were meant for six months expired.
- **Cause:** Units were read in any case.
- **Fix:** A duration that ends in `M` is refused.
- **Test:** `UnitsTest`.
