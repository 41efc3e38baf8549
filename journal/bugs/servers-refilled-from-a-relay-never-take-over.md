# Table servers that were refilled from a relay never took over

**Found by:** An independent test of table servers.

**How it showed:** All three servers lost their disks after a second build. New ones loaded the live version from a relay, but stayed "copying", so increments and reads at an origin failed.

**Cause:** Moves and readiness waited for retired versions too, which relays drop.

**Fix:** Both do without a manifest that no live, rolling or queued version needs, once every answering holder of some part has sought it in vain for 30 s. `check` then warns that a rollback would fail.

**Test:** `StoredPartsTest`. A story in the simulator was tried and dropped, as some other node there still had the retired version.

**Cost:** If the silent servers did keep that version, it is not copied when they return.
