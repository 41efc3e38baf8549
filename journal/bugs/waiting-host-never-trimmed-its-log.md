# A waiting host never trimmed its log

- **Found by** an independent test of erasures.
- **How it showed:** A host that waited for a table's first publish kept erased rows on its disk.
- **Cause:** The log was trimmed only up to a checkpoint, and it had none.
- **Fix:** With no table and no checkpoint, it trims as far as the origins have.
- **Test:** `LastCopiesTest.aHostThatWaitsForAFirstPublishTrimsItsLog`.
