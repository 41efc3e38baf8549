# A build from a rollback's export dropped a source's first records

- **Found by** an independent test of publishing.
- **How it showed:** 100 records left the table with no warning.
- **Cause:** The build was judged by its cut's version, though the export gave a later one.
- **Fix:** The cut's read mark holds the version that was first exported, and the build is judged by that.
- **Test:** `LineageTest.itIsJudgedByTheVersionThatWasExported`.
