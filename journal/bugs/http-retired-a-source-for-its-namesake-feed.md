# Over HTTP, a feed's name retired another feed's source

- **Found by** the developer who mended the command.
- **How it showed:** Retiring the feed `a-2` retired partition 2 of the feed `a`.
- **Cause:** Only the command checked for such a name.
- **Fix:** The check has moved to the origins.
- **Test:** `FeedCommandsTest.aNameOfBothAFeedAndAPartition…`.
- **Cost:** An origin of 0.4.0 does not check.
