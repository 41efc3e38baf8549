# A restart or an upgrade paused healthy partitions

- **Found by** an independent test of recent fixes.
- **How it showed:** A few refused records in each of eight partitions paused some of them.
- **Cause:** The topic resumed with its best partition's credit, and an offset of an earlier release gave none.
- **Fix:** The partitions' credits add up. An offset with no note counts the records before it.
- **Test:** `UsabilityTest`.
- **Cost:** Wrong flags at the first start after an upgrade can set 1,000 records aside.
