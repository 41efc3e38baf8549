# A new enum value set a record aside

- **Found by** an independent test of what the connector assumes.
- **How it showed:** A valid Protobuf record was unusable, though no rule read the field. So was a map with a repeated key.
- **Cause:** The decoder failed the whole record.
- **Fix:** A value with no exact spelling fails only a rule that reads it. That now includes NaN, which a build refuses too. Such a record is set aside in its own bytes. In a map, the last entry of a key counts.
- **Test:** `DecodersTest`.
