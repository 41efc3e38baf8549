# Publishing wide rows killed two origins

- **Found by** an independent test of publishing.
- **How it showed:** The second publish of 1,000 rows of 10,000 tags ran two origins out of heap in turn.
- **Cause:** The check of tag names kept every name of 1,000 rows, and copies of their live rows.
- **Fix:** It keeps a bounded sample of hashes, and reads one live row at a time. The command still tries the next origin if one dies.
- **Test:** `NameSampleTest` checks the bound.
- **Not changed:** The command cannot tell an origin that a build killed from one that was killed otherwise, and `BadNightsTest.aPublishOutlives` requires it to go on after the latter.
