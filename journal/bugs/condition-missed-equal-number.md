# A condition missed an equal number

- **Found by** an independent test of the Kafka connector.
- **How it showed:** a rule for a score of 0.0 never applied to Avro's 0.
- **Cause:** conditions compared text.
- **Fix:** two numbers are compared by value.
- **Test:** `MappingTest.conditionsCompareNumbersByValue`.
