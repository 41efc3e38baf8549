# `capture()` returned expired rows

- **Found by** an independent test of subscribers.
- **How it showed:** It gave 57,000 rows where `scan()` gave one.
- **Cause:** Only the sidecar's dump hid them.
- **Fix:** The capture itself hides what had expired at its position.
- **Test:** `AttachTest.aCaptureHidesWhatHadExpiredAtItsPosition`.
