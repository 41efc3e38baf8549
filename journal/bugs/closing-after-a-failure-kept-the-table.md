# Closing a subscriber just after a failure could keep its table's memory

- **Found by** one failure of `SubscriberFailureTest.closingAfterAFailure…`. Its output was not kept, so this cause comes from reading, and fits what that test asserts.
- **Cause:** A failed table is freed only once its loops have ended. Closing a loop waited for Netty's word that it had stopped, which comes a moment before the thread marks itself as ended. A `close()` that looked in that moment skipped the table, and nothing looked again.
- **Fix:** Closing a loop waits for that mark too.
- **Test:** `NettyLoopTest` closes 2,000 loops. Without the fix, the 91st had not ended.
- **Cost:** None.
