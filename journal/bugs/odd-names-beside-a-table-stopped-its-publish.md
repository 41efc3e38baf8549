# Two names that are no text, beside a table file, stopped its `publish`

**Found by** an independent attempt to break [the fix for lost parts](lost-spark-part-passed-beside-its-checksum.md), which caused it.

**Cause.** Two names with different bytes that are not UTF-8 decode to one string, and `Set.of` refuses duplicates.

**Fix.** The names go straight into the sorted set.

**Test.** `LostPartsTest.namesThatAreNoText…`, through the command. It failed before.

**Cost.** None.
