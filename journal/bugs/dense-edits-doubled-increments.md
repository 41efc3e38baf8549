# An edit in every eighth line doubled all increments

**Found by** an independent test of the clients and connectors.

**How it showed.** Each user's `set_tags` line was corrected, and the file was written again. All 3,500 counters doubled, with exit 0.

**Cause.** Each sample covered eight changes in a row, so the edits spoilt them all.

**Fix.** A sketch also has 20 different increments, each with its place among the changes. An input that has half of them in place, and at least four, is a question. `next-file-refused-as-a-repeat.md` has replaced this rule.

**Tried and dropped.** Only weighed: samples that skip all but increments. A job that adds 1 to a total after each line would then be asked every day.

**Test.** `WriteResumeTest.aFileWithAnEditAfterEachIncrement…`, and `.aJobsNextFileThatCounts…` for the other side.

**Cost.** Two more passes over the input. Not caught: such edits together with lines added or removed near the start, or a file with under four different increments.
