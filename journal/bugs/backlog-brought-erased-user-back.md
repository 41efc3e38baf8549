# An erased user came back from a connector's backlog

- **Found by** an independent test that followed the manual.
- **How it showed:** The connector was down during an erasure, and then saved an earlier record of the user. Nothing said so.
- **Cause:** Nothing related an erasure to how far a feed had come.
- **First attempt:** `write` waited for the feeds, and failed if one stayed behind. That was only a warning, and HTTP and `Writer` had none.
- **Fix:** A feed's token carries the log's head, as one more clock, so its proof says which erasures it has passed. While a feed is over a second behind, the origin that takes its write leaves out changes to keys that others have erased since. A source's are set aside, and a follower asks. `write` still waits, and no longer fails.
- **Test:** `ErasedBacklogTest`. It replaces two cases of `FeedCommandsTest`, one of which expected that failure of `write`.
- **Cost:** A record that is newer than the erasure, and in the same backlog, is set aside too. An origin reads the log from the feed's last proof to the last erasure, once for each backlog.
- **Later:** [through a failover, an upgrade and a restore](backlog-outlasted-its-log.md).
- **Faults of the fix,** found by an independent test of it: a file that erased one key twice was asked about its own erasure, and an erasure that was resent after a restore held back a later record. A failover doubted every erasure that had left the log, and a restore saved a record that had been left out. Those have cases in that test. An origin that lagged let a backlog through, so it now catches up before each write of a feed that is behind. That costs a round trip to a majority, and only the finder's script shows it.
