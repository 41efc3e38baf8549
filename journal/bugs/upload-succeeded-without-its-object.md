# An upload succeeded without its object

- **Found by** an independent test of what the product assumes of other systems.
- **How it showed:** `backup` and `export -o` exited with 0 after the store died between its status and its body.
- **Cause:** The library reads an empty body as a result with no fields.
- **Fix:** Each request says what a whole answer has, and is repeated until it gets one.
- **Test:** `BrokenAnswersTest.failsIfThePartsWereNeverJoined`.
