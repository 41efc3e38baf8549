# A job's correction of an expiring counter was dropped

- **Found by** an independent test of builds against a model.
- **How it showed:** A job struck one of three increments of 1. The new version counted all three.
- **Cause:** Any value that equalled the sum of the last few increments was taken for a window that had opened there.
- **Fix:** That reading now needs a counter that can have closed there.
- **Test:** `ExpiringBuildsTest.aCapKeepsACorrectionThatLooksLikeASum`, which failed without the fix.
