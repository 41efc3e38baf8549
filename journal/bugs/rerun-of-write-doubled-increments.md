# Running `write` again doubled increments

**Found by** a reading of the manual's caveats against the design.

**How it showed.** A file whose run had finished was saved again. So was the start of a long file, once its refused line was mended.

**Cause.** A run was named by all of its bytes, and a finished one meant nothing.

**Fix.** A finished file with increments is refused without `--again`. A run's note has a hash of the saved changes, and a second bookmark, named by the first change, lists the unfinished runs that start so. While there is one, another such input is a question. `--again` answers it, or `--resume` if the saved lines are unchanged.

**Tried and dropped.** Refusing small standard input too: scripts pipe in the same increment on purpose, as our own tests do. Asking only if the saved lines were unchanged: an independent test dropped one key's lines, and doubled the rest. Resuming unasked: another file of equal increments starts the same way.

**Test.** `WriteResumeTest`: the finished, the mended and the concurrent case.

**Cost.** A job that means the same file twice needs `--again`. Not caught: a file that is edited after its run finished, and a rerun after a restore or 20,000 later runs, as finished runs are in no backup.
