# A publisher passed a freeze, or the limit of size, by one field

**Found by** an independent test of roles.

**How it showed.** With `followed` or `age_ms` in its request, a build went live in a frozen or full table.

**Cause.** Each field says that another cluster has served the table, and was believed. So was the id of the table's seed.

**Fix.** `Copying.checkBuild` asks for `admin`.

**Test.** `RolesTest`: the rows of `POST /v1/publish`. It also fails for a field of the request that has no row.
