# Replaying one record cleared a whole range

**Found by:** An independent test of the connector, as a lead.

**How it showed:** One record was put back into an entry for 500, and all 500 left `check`.

**Cause:** A replay removed its entry, whatever that stood for.

**Fix:** A replay takes one record off a range. The rest get a new id, so that a retry is not taken for the next record.

**Test:** `AdmissionTest.replayingOneRecordOfARange…`, which fails without the fix.

**Cost:** Whoever sends a whole range in one replay must dismiss the entry afterwards.
