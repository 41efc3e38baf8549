# An erased user came back from a connector's backlog

- **Found by** an independent test that followed the manual.
- **How it showed:** The connector was down during an erasure, and then saved an earlier record of the user. Nothing said so.
- **Cause:** `write` did not look at the feeds.
- **Fix:** Before an erasure, `write` waits until each feed has proved that it saved all that it had. If one has not within 10 s, it erases, names the feed and fails.
- **Test:** `FeedCommandsTest.anErasureIsSavedButFailsWhileAFeedIsBehind`.
- **Cost:** An erasure can wait for 10 s. Erasures over HTTP, from `Writer` or from `write --follow` do not look at the feeds.
- **Still open** for those three, as `FeedCommandsTest.aBacklogDoesNotUndoAnErasureOverHttp` shows. A record made just before an erasure and one made just after reach the origins alike, and only the first must be left out. Two designs were weighed and not built. Refusing erasures while a feed is behind would keep the row in service for the whole outage. Setting aside every such record would refuse right ones, and a followed file has no source to set them aside under.
