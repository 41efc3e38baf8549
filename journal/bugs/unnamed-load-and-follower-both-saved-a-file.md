# A load with no name and a follower both saved a file

- **Found by** an independent test of the connectors.
- **How it showed:** Its lines were applied a second time, over later changes.
- **Cause:** Such a load left no record, and looked for none.
- **Fix:** It marks its file at the origins, and then looks for a follower, as a named load does. The mark is a finished bookmark with no note. One with a note would let `--resume` answer, but would push out the bookmarks of named loads.
- **Test:** `WriteAndFollowTest.aLoadWithNoNameAndAFollowerDoNotBothSaveAFile`.
- **Cost:** About four more requests for each such load of a file. Backups and standbys do not keep the mark.
