# The role `write` enabled a feature for good

**Found by** an independent test of roles.

**How it showed.** One request enabled `release-5` on origins that awaited a restore. A host of 0.4.1 that was away could then not adopt the table.

**Cause.** `POST /v1/copies/features` was open to `write`.

**Fix.** It needs `admin`, and an unrestricted one if it names a feature that no table has yet.

**Test.** `RolesTest`: the rows of `/v1/copies/features`.

**Cost.** `follow` or `restore` by the admin of one table stops, and says why, when a feature would be enabled.
