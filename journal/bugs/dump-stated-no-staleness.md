# A dump stated no staleness

**Found by:** An independent list of the manual's promises.

**How it showed:** The manual says that every read states its staleness. `GET /v1/dump` gave a version and a position only, so a dump of a
subscriber that had been cut off for a day looked like any other.

**Cause:** A scan carries no time of its own.

**Fix:** The first line has `staleness_ms`, from a view that is opened just before the scan. The scan's state is no older than that view's.

**Tried and dropped:** Nothing. The replies of stock Redis commands have a fixed shape, so they cannot state it; a connection's limit covers them.

**Test:** `GreedyCallersTest.aDumpSaysHowStaleItIs`, on a sidecar whose origin is frozen.

**Cost:** None.
