# A renewal with the wrong certificate passed `check`, and later stopped the cluster

**Found by** an independent test of the ports and of `check`.

**How it showed.** One origin's tied folder was copied to all three. `check` said OK, and when the old links ended no write was saved.

**Cause.** Role and name were checked only at the start.

**Fix.** `Credentials` remembers what was required of it, and passes over a set that fails. A set that stays passed over for 2 s is a problem of the node, so a copy in progress raises no warning.

**Test.** `RenewalTest`.

**Cost.** None.
