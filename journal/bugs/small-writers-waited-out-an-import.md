# Under a rate limit, small writers waited out a large import

- **Found by** an independent test of tables.
- **How it showed:** One write of 100,000 changes, under a limit of 100 a second, had every other writer refused for 17 minutes.
- **Cause:** The whole table paid for a write by waiting.
- **Fix:** While the table owes over 10 s, writes of up to a second's worth may use half of the limit. They add to the debt, so the average holds.
- **Test:** `RateCapsTest.aSmallWriterDoesNotWaitOutALargeImport`, and `theCapStillHoldsAndTheImportGoesOn`.
- **Cost:** Beside busy small writers, an import takes up to twice as long.
