# A custom decoder's values were respelled

- **Found by** an independent test of the Kafka connector.
- **How it showed:** a key of bytes became Base64 text, and 0.0001 became 1.0E-4.
- **Cause:** the general JSON mapper wrote them.
- **Fix:** maps and lists are spelled as by the other decoders.
- **Test:** `DecodersTest.aCustomDecodersValuesAreSpelledAsAnyOthers`.
