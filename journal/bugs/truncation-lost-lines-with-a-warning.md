# A truncation with no copy lost lines, with only a warning

- **Found by** a review of the manual's caveats.
- **How it showed:** A line was written just before its file was copied elsewhere and truncated. The running follower logged that, and went on.
- **Cause:** It took having saved all that it had seen for having saved all.
- **Fix:** That case is deleted, so the follower asks. It first records the truncation. An attempt without that skipped lines, if the same bytes had come back by the next start.
- **Test:** `FileIdentityTest.aTruncationWithNoCopyInSightIsAQuestion`. [Two tests changed](../changed-tests/truncation-with-no-copy.md).
- **Cost:** A rotation that truncates must leave its copy in the folder, in a subfolder, or behind a link there.
