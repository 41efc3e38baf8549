# An earlier run's `_SUCCESS` passed an unfinished job

- **Found by** an independent test of the fixes to table files.
- **How it showed:** 100 of 1,000 rows went, though the mark was a day older than the staging folder.
- **Cause:** Any `_SUCCESS` counted.
- **Fix:** It counts only if nothing in the unfinished job's mark is newer.
- **Test:** `TableReaderTest.anEarlierRunsSuccessDoesNotFinishAJob`.
