# One build killed most origins

- **Found by** an independent test of builds. [An earlier fix](publish-carried-a-deadly-build-on.md) had left it open.
- **How it showed:** Origins with 100 MB of heap could make a build with 2.4 million tag names, and could not load it. Two or three died together.
- **Cause:** Every origin began to load a build as soon as a hold named its manifest.
- **Fix:** The first hold is *on trial*, and its name says in which process. All origins store the chunks, and hosts download them, as before, but only that process loads them. Once it has, a plain hold takes its place. If it dies, nobody loads the build, not even its own next process.
  An origin of 0.5.0 takes such a hold for any other, so this needs no feature.
- **Not taken:** Reckoning the heap from the number of names, which covers one way to die. Committing first, which leaves a version that its builder dies of at every start. Loading before any hold, which would delay the copies and the hosts' last chunks.
- **Test:** `OriginTablesTest.aBuildOnTrial…` and `aTrial…`, `ChainDraftTest.aBuildThatItsOwnOriginCannotLoad…`, and the script `one-build-kills-most-origins`.
- **Cost:** A build commits later by one origin's load, less the time that its copies take. By [earlier runs at 10 GB](../refresh-at-ten-gigabytes.md), that is about 8 s for a rewrite and 2 to 3 s for a delta of a tenth. It was not timed again. Hosts go on downloading a rewrite meanwhile. `publish` shows the step as "loading it at this origin".
- **Still open:** A build that joins a queue behind another, or replaces a table that is lost, is loaded by no origin before its commit, and then by all. Table servers load their parts together. An origin with less heap than the builder can still die.
