# `--until-end` exited 0 with records unread

**Found by:** An independent test of the connector.

**How it showed:** 1,000 acknowledged records lay behind another producer's open transaction, and the load ended before them.

**Cause:** Its goal was the last stable offset.

**Fix:** The goal is the high watermark, so the load waits for the transaction.

**Test:** `KafkaGapsTest.neitherALoadNorAPlacing…`. It failed without the fix. The script that showed the bug holds now.

**Cost:** A load can wait for as long as Kafka lets a transaction stay open.
