# A job that only copied lost an increment that it saw expire

- **Found by** an independent test of the fixes to builds.
- **How it showed:** A counter of 3 became 1.
- **Cause:** The job never saw the longer window that the increment went into.
- **Fix:** A missing counter is the live table's if any increment that the build holds has passed its deadline.
- **Test:** `ExpiringBuildsTest.aCounterThatOnlyTheJobSawExpireStays`.
