# An unreadable value was saved as a tag

- **Found by** an independent test of recent fixes.
- **How it showed:** With no mapping, `tags` of a missing Protobuf type replaced the row with the decoder's note.
- **Cause:** Only mappings looked for such values.
- **Fix:** Every field of a change is checked, unless it is passed over.
- **Test:** `MappingTest.withNoMappingAnUnreadableFieldCountsUnlessItIsPassedOver`.
