# One small write to many wide rows killed sidecars

- **Found by** an independent test of subscribers.
- **How it showed:** 30,000 increments to rows of 12 KB ran a sidecar out of heap, and again at each restart.
- **Cause:** Helper threads worked out every row of a step ahead, and each image stayed on the heap until the step ended.
- **Fix:** A `Lookahead` keeps at most 8 MiB of images, and the writer works out the rest one at a time. That covers steps, replays and a delta's edits.
- **Test:** `LookaheadTest.smallChangesToWideRowsLeaveOnlySoManyImagesOnTheHeap`.
- **Cost:** Past 8 MiB of rows, a step has one thread. This was not measured.
