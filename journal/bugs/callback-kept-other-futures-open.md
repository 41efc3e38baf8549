# One caller's callback kept other callers' futures open

**Found by** two independent tests, of the feeds and of other systems' bug reports.

**How it showed.** A write was saved, and its future never completed, while another's `thenRun` waited for a lock.

**Cause.** One thread completed all futures of a request in turn, and callbacks run inside `complete`.

**Fix.** Each future completes on a virtual thread of its own.

**Tried and dropped.** A thread only for futures with stages was weighed: a stage can be added between the look and the completion.

**Test.** `PipelineModelTest.aCallbackThatBlocks…`. Both scripts failed on 0.2.0 and now hold.

**Cost.** A virtual thread for each write, which was not measured. Callbacks of one request no longer run in order.
