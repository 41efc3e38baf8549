# Refused records stalled every partition

**Found by:** Independent tests of the connector and of faults that others have reported.

**How it showed:** Behind 10,000 increments of a tag that is no number, a good record of another partition had not arrived after 108 s.

**Cause:** The leader named one change at fault, and the connector sent the whole write again for each.

**Fix:** For a source's write the leader tries each record by itself, and names up to 5,000 at fault in one refusal.

**Test:** `KafkaGapsTest.manyRefusedRecords…`. It failed without the fix. The script that showed the bug holds now.

**Cost:** A new kind of proposal, and a field `faults` in the refusal.
