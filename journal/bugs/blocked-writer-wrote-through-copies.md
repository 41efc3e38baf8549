# A blocked writer wrote to a frozen table by calling its write a copy

**Found by** an independent test of roles.

**How it showed.** A certificate with the role `write` sent a change to `POST /v1/copies`. It reached the hosts, with no name in the log.

**Cause.** The ledger spares a copy all restrictions, and the route was open to `write` on any table, over HTTP and on a line.

**Fix.** A copy, and the follower's word that it is level, need `admin`. See [the decision](../only-an-admin-sends-a-copy.md).

**Test.** `RolesTest`: the rows of `/v1/copies`, and `aWritersLineCarriesNoCopy`.
