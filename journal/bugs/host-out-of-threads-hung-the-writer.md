# A write made at the host's limit of threads was never answered

**Found by:** An independent test of clients, with a host under `ulimit -u`.

**How it showed:** The write was saved, but its future stayed open, and `close()` did not return.

**Cause:** A request was finished on a new virtual thread. With no carrier the start failed, into a future that nobody read. The
log of failed writes and the dialling of a line depended on such a start too.

**Fix:** The `Teller`'s thread exists from the start. It finishes requests and logs failures, tries a future's thread again, and
after a second completes the future itself. A dial that could not start is tried again. `close()` gives up, and throws, some
seconds past the timeout.

**Test:** `PipelineFailureTest.aFutureCompletesWithoutAThreadOfItsOwn`, which fails on the code before. The script that showed it
now holds.

**Cost:** While the host has no threads, an answer is a second late, and a callback that blocks holds up other answers.
