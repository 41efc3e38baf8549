# A revert undid a later `--merge --replace`

**Found by** an independent test of the fixes to reverts.

**How it showed.** A writer wrongly removed one id of a list, and a merge replaced the list by another. The revert gave the row both, with exit code 0.

**Cause.** A merge recorded the names in its lines, but not the prefixes that it replaced.

**Fix.** Its edits now have those too. They count for a revert, and for a nightly build that keeps the merge.

**Test.** `MergeNamesTest.soDoesAPrefixThatItReplacesForARevertToo`.

**Cost.** The prefix is stored once for each row.
