# The audit's upgrades failed `serves_cut_off`

**Found by:** The audit, in `upgrade` 6008, `upgrade-killed` 6014 and `upgrade-odd-rows` 6013, on a crowded machine.

**How it showed:** An old sidecar seemed to answer no read for 5 to 9 s.

**Cause:** The harness. Its one reader of that sidecar sat in a dump, and so asked nothing else.

**Fix:** Dumps are taken by a second thread, at the same rate. The limit of 5 s is unchanged.

**Tried and dropped:** Nothing. Two more faults of the harness came up on the way: it could upgrade only from 0.1, and it held an old release's builds to the new rule for stamps.

**Test:** The three upgrades, from both releases, at a load of 30 to 80. None failed this check.

**Cost:** None.
