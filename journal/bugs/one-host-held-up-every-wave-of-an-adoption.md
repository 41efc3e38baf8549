# One host held up every wave of an adoption

**Found by:** A rerun of the script for [`adopt` naming an outdated subscriber](adopt-named-the-wrong-subscriber.md).

**How it showed:** One of three sidecars had a memory cap that the restored table did not fit under. In one run of three the others were still cut off
3 minutes after `adopt`.

**Cause:** Each wave waited its full 2 minutes for any host that it or an earlier wave had reached. With the default interval, one such host in the first wave kept 30% of a fleet stale for 15 minutes.

**Fix:** A wave waits only for the hosts that it adds. The last one still keeps the door open for all.

**Tried and dropped:** The first guess was that the script only lacked the manual's one wait of 2 minutes. Not waiting for a host that reports a problem was weighed: every host that awaits adoption reports one.

**Test:** `AdoptionWavesTest`, which fails without the fix.

**Cost:** A wave may start while hosts of the wave before the last are still loading.
