# A missing Protobuf type read as empty

- **Found by** an independent test of the Kafka connector.
- **How it showed:** amounts of google.type.Money were saved as 0.
- **Cause:** the library stands an empty message in for a missing import.
- **Fix:** the value is marked, and a rule that reads it makes the record unusable. The registry's built-in types are still not decoded, and the copy lacks the value.
- **Test:** `DecodersTest.aFieldOfAMissingTypeCannotBeReadButOthersCan`.
