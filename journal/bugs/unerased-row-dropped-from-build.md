# A build by offsets lost a row after `unerase`

- **Found by** an independent test of publishing.
- **How it showed:** The version lacked a row that the build had.
- **Cause:** A stamp without a position lacked every direct erasure that the log still had.
- **Fix:** A build counts as later than the direct erasures before a change that it holds, if it lacks no other change before that.
- **Test:** `ErasedRowsTest.aBuildThatHoldsAChangeFromAfterTheUneraseSuppliesTheRow`.
