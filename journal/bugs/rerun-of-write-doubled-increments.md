# Running `write` again doubled increments

**Found by** a reading of the manual's caveats against the design.

**How it showed.** A file whose run had finished was saved again. So was the start of a long file, once its refused line was mended.

**Cause.** A run was named by all of its bytes, and a finished one meant nothing.

**Fix.** A finished file with increments is refused without `--again`. A run's note has a hash of the saved changes, and a second bookmark, named by the first change, lists the unfinished runs that start so. While there is one, another such input is a question. `--again` answers it, or `--resume` if the saved lines are unchanged.

A file that was edited after its run had finished was still a new input. Each run now leaves a sketch under its path and its first change: a hash of all its changes, and 12 samples of its increments, each with up to 7 changes before it. An input that starts with all of that run, or holds enough of the samples, is a question. The sketches share 256 bookmarks, so they cannot push out a follower's.

**Tried and dropped.** Only weighed: asking whenever the path or the first change recurs, which stops a job that writes new events to one path. Refusing small standard input too: scripts pipe in the same increment on purpose, as our own tests do. Asking only if the saved lines were unchanged: an independent test dropped one key's lines, and doubled the rest. Resuming unasked: another file of equal increments starts the same way.

**Test.** `WriteResumeTest`: the finished, the mended, the concurrent, the grown and the edited case. The last two failed without the sketches.

**Cost.** A job that means the same file twice needs `--again`. So does one whose file of under 16 lines shares half with the last at its path, or whose longer file shares a stretch with it. A run reads its input three more times, and makes up to eight more requests. Not caught: an edit that changes both the path and the first change, or most lines, or their order. Nor is a rerun after a restore or 20,000 later runs, as finished runs are in no backup.
