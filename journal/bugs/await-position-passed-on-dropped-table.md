# `awaitPosition` returned on a dropped table

- **Found by** an independent test of subscribers.
- **How it showed:** After a drop, a create and a write within 500 ms, the next view had the dropped table's row.
- **Cause:** A tick from before the call counted as proof of the same log.
- **Fix:** A named table needs a tick from after the call.
- **Test:** `AttachTest.aWaitForAWriteToATablesSuccessorDoesNotEndOnTheDroppedOne`.
- **Cost:** On a named table the call waits for the next tick.
