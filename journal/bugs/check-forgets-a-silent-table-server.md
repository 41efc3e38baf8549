# `check` said OK while a silent table server kept erased rows

**Found by:** An independent test of table servers. The manual admitted it.

**How it showed:** One of four servers froze, and its parts moved. Its disk kept 22 of 30 erased rows.

**Cause:** The placement forgot a server with its last part.

**Fix:** With the feature `release-5-1`, the placement lists it as former until it reports an empty folder, or `tidemark forget` names it. `check` warns of a silent one if the table has ever had an erasure.
A server with no part deletes the chunks that all the others have, and `table-servers remove` waits for that.

The first plan was to unlist a server once it had passed the last erasure. But one that is removed and stopped would then keep every row that is erased later.

**Test:** `PlacedStoriesTest.aServerWhosePartsHaveMovedIsListedUntilItsDiskIsEmpty`, `PlacementTest.aServerWithNoPartLeftIsRemembered…`, and `PlacedTableTest.checkNamesAServerThatHasLeftUntilItIsForgotten`.

**Cost:** `remove` takes some seconds longer. Servers that lost their parts before the upgrade are not known.
