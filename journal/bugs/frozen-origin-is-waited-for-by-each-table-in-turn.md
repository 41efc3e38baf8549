# A frozen origin is waited for by each table in turn

**Found by** an independent test of large fleets' changes, with `frozen-origin-is-waited-for-by-each-table-in-turn`.

**How it showed.** With one of three origins frozen, a host of 16 tables was ready after 13 to 31 s in seven of eight restarts, where 0.5.0 took under 5. Sharing the connections for lookups brought this.

**Cause.** `SharedCalls.Line` runs its lookups one after another. Each shuffles the origins anew, so a third wait 3 s for the frozen one while they hold the line.

**Fix.** Open, and not attempted. Try having a line begin with the origin that last answered.
