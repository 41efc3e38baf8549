# `sources retire` took a feed for a partition

- **Found by** an independent test that followed the manual.
- **How it showed:** Retiring the feed `segments-2` retired partition 2 of `segments`.
- **Cause:** The origins take a name that is both for the source.
- **Fix:** The command refuses such a name unless `--source` is given. The HTTP request keeps its meaning.
- **Test:** `FeedCommandsTest.aNameOfBothAFeedAndAPartitionRetiresNeitherUnasked`.
