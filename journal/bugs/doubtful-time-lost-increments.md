# An increment that was saved while the log's time was in doubt was lost

- **Found by** an independent test of five origins with wrong clocks.
- **How it showed:** After an outage, an increment joined a window that had ended, and vanished when the time stepped. A lapsed ticket dropped a table. An origin that had run through the outage forgot it within minutes, and then acknowledged expired rows.
- **Cause:** Only writes with a `ttl` waited. A follower also let its own count sink towards any ledger that was behind it.
- **Fix:** In doubt, the leader also refuses increments in tables with deadlines, and table commands under a ticket, and `check` says why. A follower's count sinks only while it is ahead of the clocks. An origin that is sure of the time tells its peers, which ends their doubt.
- **Test:** `DoubtfulTimeStoriesTest`, `LeaderClockTest`.
- **Cost:** More writes wait while the clocks disagree.
- **Not done:** Ticks still state the doubtful time, so expired tags show until it steps, a cut that is taken meanwhile ends early, and other commands still honour a ticket from before the outage.
