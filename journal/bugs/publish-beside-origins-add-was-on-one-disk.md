# A publish that overlapped `origins add` was confirmed on one disk of three

- **Found by** an independent test of the origins.
- **How it showed:** Two origins joined while the build waited for its command's word. The version was lost with the first origin's disk.
- **Cause:** The majority was counted once, before that wait.
- **Fix:** It is counted again after the wait.
- **Test:** `UnfinishedPublishStoriesTest`.
- **Cost:** One more entry for each commit.
- **Later:** A change in the round trip before the commit went unseen. The majority is now counted once more before the answer, and `origins add` waits until the new voter has what was committed meanwhile.
