# A shared file kept the tag names of erased rows

- **Found by** an independent test of the operator's tools.
- **How it showed:** A name that two erased rows had stayed as text, through builds and restarts.
- **Cause:** Names were forgotten only by the thousand.
- **Fix:** After an erasure, a takeover or a new version, every unused name goes within an hour.
- **Test:** `SharedTableTest.soIsANameThatOnlyErasedRowsHad`.
- **Cost:** One walk of the table an hour, at most.
