# An Avro `big-decimal` was saved as bytes

- **Found by** an independent test of what the connector assumes.
- **How it showed:** 12.50 was served as Base64.
- **Cause:** The decoder knew only decimals of a fixed scale.
- **Fix:** It decodes both kinds, with a bound on length and scale.
- **Test:** `DecodersTest.anAvroBigDecimalIsANumber`.
