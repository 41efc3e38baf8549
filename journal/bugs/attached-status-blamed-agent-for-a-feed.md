# An attached `status()` blamed the agent for a feed

- **Found by** an independent test of attached readers.
- **How it showed:** It said `behind` beside a live agent. An attached `awaitPosition` waited for the feed too.
- **Cause:** The file had only the staleness that includes feeds.
- **Fix:** The header has the log's own as well.
- **Test:** `AgentReadsTest.aFeedThatLagsLeavesAnAttachedReaderLive`.
- **Cost:** One more word in the header.
