# Builds of two tables together overran the disk's reserve

- **Found by** an independent test of failing disks.
- **How it showed:** Two builds of 20 MB went into 30 MB of room. Writes to every table then got 507.
- **Cause:** Each build read the free room once, and nothing reserved it.
- **Fix:** The builds of all tables on an origin claim their expected sizes from one account, `RoomClaims`. The one that does not fit gets `no_room`.
- **Test:** `RoomClaimsTest`.
- **Not changed:** Builds that run on different origins do not see each other's claims. Fresh snapshots make none.
