# After a takeover, the connector skipped records that reused truncated offsets

**Found by** an independent test of the operator's tools.

**How it showed.** The outage that took the primary also took Kafka's last 20 records. The standby's connector saved 30 of the 50 that came next, and `check` said OK.

**Cause.** `follow` dropped each source's mark, which holds its leader epochs. Without one, the connector believes whichever epoch it finds.

**Fix.** A copy carries the mark, read after the changes so that it covers them, and the connector cuts it to its offset. It is kept after `copied:`, so that it does not pass for the sign that a connector here reads the source.

**Test.** `ReloadTest.aSourcesMarkIsCarried…`.

**Cost.** Two more calls to the followed cluster in each round that copies marked sources.
