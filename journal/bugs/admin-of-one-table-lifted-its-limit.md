# The admin of one table lifted its limit of size

**Found by** two independent tests, of roles and of limits.

**How it showed.** `table limit --max-size none` worked with a certificate that `--max-rate` refused.

**Cause.** A limit of size is a restriction, and their routes asked only for the table's admin.

**Fix.** Setting or lifting one needs an unrestricted admin, and so does a copy of restrictions that would change it. A copy that would not leaves the limit alone, so it cannot undo a change made meanwhile.

**Test.** `RolesTest`: the rows of `/v1/restrictions`.

**Cost.** `follow` by the admin of one table stops when the primary's limit changes, until an unrestricted admin sets the same.
