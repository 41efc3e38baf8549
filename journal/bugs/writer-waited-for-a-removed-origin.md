# After an origin was replaced, a running writer never took a restored log

- **Found by** an independent test of the operator's tools.
- **How it showed:** All three origins held the restored log, but `write --follow` called them another cluster, and exited.
- **Cause:** A switch needed the vote of every given address, also the removed origin's.
- **Fix:** A log that was restored from its own is also taken once all the last known origins name it.
- **Test:** `OpenLinesTest.aRestoredLogIsTakenWithoutTheVoteOfARemovedOrigin`.
