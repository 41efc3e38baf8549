# A build of changed rows started a source past its records

- **Found by** an independent test of restores with Kafka.
- **How it showed:** After a restore, a build of one row created the sources at its offsets, and 291 of 305 records were skipped.
- **Cause:** Its offsets were checked only for sources that exist.
- **Fix:** It may create a source only before its first record, unless it is forced.
- **Test:** `LineageTest.norCanTheyStartASourcePastItsRecords`, which failed without the fix.
