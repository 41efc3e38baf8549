# A counter with no deadline lost a reset or a correction

- **Found by** an independent test of the fixes to builds.
- **How it showed:** A job dropped or corrected it, and the version had the live count or a sum of increments.
- **Cause:** Sums that matched by chance were taken for a window that had closed.
- **Fix:** Without a deadline in sight, a window counts as closed only between two seconds, and not after a decrement. A counter in the same window as the live one keeps its value.
- **Test:** `ExpiringBuildsTest`, the two cases that start with `aPlainCounter`.
- **Cost:** A dropped counter that rises through 0 from below still looks like one whose deadline passed.
