# A build lost a new source's share of an expiring counter

- **Found by** an independent test of publishing.
- **How it showed:** The counter was 2 in place of 102.
- **Cause:** It took the live value, which never had those records.
- **Fix:** `Counter` keeps the build's surplus over the increments that it holds.
- **Test:** `ExpiringBuildsTest.aCounterKeepsWhatTheLogNeverHad`.
