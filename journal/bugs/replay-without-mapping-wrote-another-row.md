# A replay without its mapping wrote another row

- **Found by** an independent test of clients and connectors.
- **How it showed:** A mapped record that was itself a valid change went to `c1`, and not `eu:c1`. A tombstone whose row was unknown deleted the row of its bare key.
- **Cause:** Only tombstones with known rows were refused without a mapping.
- **Fix:** Every copy of a mapped record begins with a line that says so, and a replay checks it.
- **Test:** `MappingTest.aMappedRecordThatLooksLikeAChangeIsNotReplayedWithoutAMapping`, and `KafkaFormatsTest` for tombstones.
- **Cost:** Earlier releases left no line on a copy whose row was unknown, so those are not refused.
