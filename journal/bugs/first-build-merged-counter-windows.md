# A first build merged a counter's windows

- **Found by** an independent test of publishing.
- **How it showed:** Version 1 had 705 where the log gives 5.
- **Cause:** The rule was skipped when there was no version.
- **Fix:** The log stands in for the live table. If its start is gone, the build is refused and the row is named.
- **Test:** `ExpiringBuildsTest.aClosedWindowStaysOutOfTheNextAndTheJobsCorrectionStaysIn`.
