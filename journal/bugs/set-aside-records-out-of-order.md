# Records were set aside, and so replayed, out of order

**Found by:** An independent test of the clients and connectors.

**How it showed:** `set-aside replay --all` applied a tombstone before the refused record that preceded it, and the deleted row came back.

**Cause:** Malformed records were listed as they were parsed, and refused ones afterwards. Ids follow that list.

**Fix:** A write's unusable records are sorted by offset.

**Test:** `KafkaGapsTest.manyRefusedRecords…`. It failed without the fix. The script that showed the bug holds now.

**Cost:** None. Records that 0.2.0 set aside keep their order.
