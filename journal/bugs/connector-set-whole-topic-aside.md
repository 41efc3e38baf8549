# A connector set a whole topic aside

- **Found by** an independent test of the connectors.
- **How it showed:** 12,000 records with a wrong time, or that the origins refused, were all set aside.
- **Cause:** A separate check read the first records of each poll, and knew only some of the reasons.
- **Fix:** Each write is judged by what it sets aside, for its partition and for the topic. A partition that fails pauses alone, and is tried again.
- **Test:** `KafkaUnusableTest`.
- **Cost:** A flood of refused records or unexplained tombstones now holds its partition.
