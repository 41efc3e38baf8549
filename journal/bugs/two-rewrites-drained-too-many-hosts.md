# Two rewrites drained too many hosts

**Found by** an independent test of hosts.

**How it showed.** Two tables were rewritten together, and both hosts of a zone were away at once.

**Cause.** Each table counted only its own permits.

**Fix.** One leader decides for all tables, so `Drained` shows each the others' permits, also those that are only proposed. A host that is away for one table gets another's permit at once. Nothing that is stored or sent changes.

**Test.** `DrainTest.twoTablesOfTheSameHosts…` and `aPermitThatIsOnlyProposed…`, and `two-rewrites-drain-too-many-hosts.py`.

**Cost.** Two rewrites share the places, and so take longer. A permit is judged among the hosts of the table that asks. If two tables' hosts overlap only in part, the other table can still have more than its share away.
