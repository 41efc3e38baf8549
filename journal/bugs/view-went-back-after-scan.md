# An attached view was behind an earlier scan

- **Found by** an independent check of clients' records.
- **How it showed:** A scan showed position 30, and the next view 20.
- **Cause:** Views look for a new file only once a second.
- **Fix:** A scan makes them look, and is refused while they are behind it.
- **Test:** `AttachTest.aViewIsNeverBehindAnEarlierScanOfANewFile`.
