# Records that reused lost offsets, and expired unread, were skipped in silence (open in part)

- **Found by** an independent test of the connector, on real processes.
- **How it showed:** With 100 records saved and the connector down, Kafka lost the partition's log, took 60 new records and dropped them. The connector went back to offset 59, and never reported those 60.
- **Cause:** For an epoch that has left its log, Kafka answers with the log's start. The connector took that for the point at which the two logs part.
- **Fix:** If a source must go back, and its epoch seems to end just at a start above 0, the source is marked as adrift. The connector exits and asks.
- **Test:** `KafkaNightsTest.ifTheFirstOfThemHaveExpiredItAsks`.
- **Cost:** It also asks if the logs really parted at that very offset.
- **Still open:** The log starts exactly after the saved offset. An idle partition whose saved records have expired, and whose leader has changed, gives the same answers. To ask about both would stop every quiet topic after a broker's restart. `EpochsTest.anEpochThatSeemsToEnd…` is expected to fail.
