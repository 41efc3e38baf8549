# A tombstone deleted a row that the rules exclude

- **Found by** an independent test of the Kafka connector.
- **How it showed:** device 17's tombstone deleted user 17.
- **Cause:** the key was made without the rules' conditions.
- **Fix:** a tombstone must meet some rule's conditions on the key. Conditions on the value cannot be judged.
- **Test:** `MappingTest.aTombstoneThatNoRuleIsForDeletesNothing`.
