# Many failed writes, folded into one stage, stalled the `Writer`

**Found by** an independent attempt to break [the fix for stages of two futures](close-misjudged-stages-of-two-futures.md), which caused it.

**How it showed.** A program folded its writes with `thenCombine`, and they all failed. Reporting 100,000 took over a minute.

**Cause.** Each failure searched every later stage for a waiting caller, so the time grew with the square.

**Fix.** The search ends after 256 stages.

**Test.** `PipelineModelTest.manyFailuresThatAreFolded…`, which failed before. The finder's script was not kept, and so was not run again.

**Cost.** If `allOf` waits on a stage that is further than that from the write, `close()` reports the failure as well. `join`, `get` and handlers count at any distance.
