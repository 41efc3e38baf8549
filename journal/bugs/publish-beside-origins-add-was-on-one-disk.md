# A publish that overlapped `origins add` was confirmed on one disk of three

- **Found by** an independent test of the origins.
- **How it showed:** Two origins joined while the build waited for its command's word. The version was lost with the first origin's disk.
- **Cause:** The majority was counted once, before that wait.
- **Fix:** It is counted again after the wait.
- **Test:** It was run on real processes only.
- **Cost:** One more entry for each commit.
- **Not done:** The commit does not name the members, so a change in the round trip before it goes unseen.
