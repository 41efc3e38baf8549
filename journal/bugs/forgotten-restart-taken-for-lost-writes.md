# After 256 restarts of the origins, an idle `Writer` said that saved writes were lost

**Found by** an independent test of recent fixes.

**How it showed.** A write timed out, and the next was refused with `writes_lost`. Sending the saved changes again, as it advised, would double them.

**Cause.** The log lists its latest 256 restarts. For an older position it found none, which counted as another history.

**Fix.** The origin answers that it does not know. The writer then sends a skipped number under the id that last saved, which saves nothing, and the refusal's `next_seq` shows whether that write is there.
If the id is forgotten too, one write is refused with `writes_unverified`, which advises no resending.

**Tried and dropped.** None. A longer list would only move the limit.

**Test.** `WriterTest.afterMoreRestartsThanTheLogLists…`, with and without a real loss.

**Cost.** One more request in that case.
