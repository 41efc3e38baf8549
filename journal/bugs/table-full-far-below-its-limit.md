# `table_full` came at two thirds of the limit

**Found by** an independent test of limits.

**How it showed.** While another writer overwrote large rows, a quarter of tiny writes were refused.

**Cause.** Writes under way counted by the most that they could add, and that was taken for exact.

**Fix.** A write that was measured counts by its measure. One that fails only by others' worst case waits, and then gets 429. See [the decision](../a-limit-in-the-memory-of-hosts.md).

**Test.** `VettingTest.overwritesUnderWayNeverMakeATableFull`.
