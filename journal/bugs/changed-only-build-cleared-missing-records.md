# A build of changed rows cleared the warning of missing records

- **Found by** an independent test of publishing.
- **How it showed:** After a rollback, a one-row build with offsets ended the `rolled_back` entry, and the records stayed missing.
- **Cause:** Its offsets were taken to speak for every row.
- **Fix:** Such a build is refused while its base lacks a source's first records.
- **Test:** `LineageTest.changedRowsCannotClaimRecordsThatTheirBaseLacks`.
