# `each` refused items for a field that no rule read

- **Found by** an independent test of clients and connectors.
- **How it showed:** Records whose items had a field of a missing Protobuf type were all set aside.
- **Cause:** The whole list counted as read.
- **Fix:** Items are judged as rules read them.
- **Test:** `MappingTest.anItemMayHaveAnUnreadableFieldThatNoRuleReads`.
