# Overwrites took hosts to three times the limit

**Found by** an independent test of limits.

**How it showed.** Rows of short tags were replaced by long values of no more text. A host needed 6.0 MB under a limit of 2, and `status` said 0.9.

**Cause.** The size was the text times the snapshot's ratio of packing, and a write was measured as text.

**Fix.** The size also goes by a sample of the rows in memory. A tag that is new to its row counts unpacked, and those that it replaces count packed. See [the decision](../a-limit-in-the-memory-of-hosts.md).

**Test.** `RestrictionsTest.theSizeShowsRowsThatPackWorseThanThoseTheyReplace`, `VettingTest.atTheLimitTagsThatPackWellMakeNoRoomForOthers`.

**Cost.** At the limit, a put that swaps a row's tags for others of the same length can be refused. An origin reads 4,096 rows of a changing table ten times a second.
