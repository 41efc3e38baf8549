# A publish hung when another joined the queue

- **Found by** an independent test of publishing.
- **How it showed:** It stayed at "waiting for the live table".
- **Cause:** Its base had moved to the middle of the queue, where the origins load no version.
- **Fix:** A wait ends with `version_moved` for any version that the origins do not load, and the publish builds again.
- **Test:** `OriginTablesTest.aWaitForTheLastInTheQueueEndsOnceAnotherJoinsIt`.
