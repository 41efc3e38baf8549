# A few bad records stopped a topic of tombstones

- **Found by** an independent test of the connectors.
- **How it showed:** The connector exited at the tenth bad record among 990 tombstones.
- **Cause:** Tombstones did not count as usable. A restart also forgot the usable records before it.
- **Fix:** Every saved record counts. The count travels in the metadata of the group's offsets, with a checksum of the flags, so wrong flags inherit none.
- **Test:** `KafkaUnusableTest.tombstonesExcuseLaterJunkAfterARestartWithTheSameFlags`.
