# One caller's callback kept other callers' futures open

**Found by** two independent tests, of the feeds and of other systems' bug reports.

**How it showed.** A write was saved, and its future never completed, while another's `thenRun` waited for a lock.

**Cause.** One thread completed all futures of a request in turn, and callbacks run inside `complete`.

**Fix.** One virtual thread completes the futures of a request. While callbacks hold it up, the threads are doubled every 20 ms.

**Tried and dropped.** A thread only for futures with stages was weighed: a stage can be added between the look and the completion.
The first fix gave each future a virtual thread. Timing it with `bin/rig writes` showed what that costs when callbacks share a lock: one run saved 86,000 changes a second with answers 43 s late,
and in two `close()` returned with callbacks still to run.

**Test.** `PipelineModelTest.aCallbackThatBlocks…`. Both scripts failed on 0.2.0 and now hold. `quickCallbacksTakeFewThreads…` holds the other side.

**Cost.** A callback that blocks delays others by about 20 ms for each doubling. Callbacks may then run out of order.
