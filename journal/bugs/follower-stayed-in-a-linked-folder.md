# A follower stayed in a linked folder's old target

- **Found by** an independent test of the connectors.
- **How it showed:** The link in `current/feed.jsonl` moved to a new folder. No later line was saved, and reads stayed fresh.
- **Cause:** The folder was resolved once, at the start.
- **Fix:** The given path is resolved before each step. If it leads elsewhere, the follower proves nothing, finishes the old file, and exits. It also leaves a pointer under the given path, so the next follower asks about a copy of the old file.
- **Test:** `WriteAndFollowTest.aFollowerStopsWhenALinkedFolderMovesOnAndAsksAboutACopyThere`.
- **Cost:** One more bookmark for a path through a link.
