# An export failed if its cut ended at that moment

- **Found by** `ReleasedNightsTest.theyOpenWhole`, in one of four runs.
- **How it showed:** `export` exited with "the hold ended as soon as it was taken".
- **Cause:** By reading: the old folder's cut had expired, and was swept while the export marked it as read. A mark goes with its cut.
- **Fix:** A failure to mark a cut that is gone is no failure of the export.
- **Test:** That test, unchanged. No test forces the race.
