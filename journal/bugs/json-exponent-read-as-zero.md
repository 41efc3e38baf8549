# A small score from a JSON topic read as 0

- **Found by** an independent test that followed the manual.
- **How it showed:** `5.0E-4` was saved as that text, which `decimal` does not read.
- **Cause:** A mapping kept the spelling of every JSON number.
- **Fix:** It writes exponents out. An exponent of over three digits makes the field unreadable.
- **Test:** `MappingTest.aNumberLosesItsExponent`.
