# A host that failed in the middle of a write refused `capture()`

- **Found by** a developer.
- **How it showed:** It refused until it had reloaded, though it may have had the last copy.
- **Cause:** A scan read each row's newest image, and some were of the step that failed.
- **Fix:** Such a scan passes over them as a view does, and is given only if its rows hash to the last state's digest.
- **Test:** `StoppedCaptureTest`, `TornScanTest`.
