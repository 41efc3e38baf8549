# A decoder's checked exception stopped a connector

- **Found by** an independent test of what the connector assumes.
- **How it showed:** A decoder threw `IOException`, and every start ended with `tidemark: null`.
- **Cause:** Only `RuntimeException` was caught.
- **Fix:** Anything but a `RetriableException` sets the record aside.
- **Test:** `DecodersTest.whateverACustomDecoderThrowsCostsOneRecord`.
