# Builds of changed rows hid a dead nightly job

- **Found by** a review of the known issues.
- **How it showed:** The table's age started again with each hourly build, so neither `check` nor `TidemarkTableOld` could tell.
- **Cause:** The age was that of the live version.
- **Fix:** It is that of the last whole build on the way to the live version.
- **Test:** `FleetStatusTest.buildsOfChangedRowsDoNotMakeTheTableYounger`.
- **Cost:** A table that gets only builds of changed rows needs a larger `--max-version-age`, and the same in the alert.
