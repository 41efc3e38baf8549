# A stalled follower skipped a copy that it could not read

- **Found by** an independent test of the connectors.
- **How it showed:** It was paused over a copy, a truncation and xz, and skipped 1,000 lines with no word.
- **Cause:** A running follower passed over every unreadable file while its own still held the saved bytes. At offset 0 every file does.
- **Fix:** It asks, unless its file is unchanged or still has distinctive saved lines. An empty compressed file is known by its size, so an idle feed is not asked about.
- **Test:** `LayoutsTest.anUnreadableCopyOfAFileThatWasLastSeenEmptyIsAQuestionUnlessItIsEmpty`.
