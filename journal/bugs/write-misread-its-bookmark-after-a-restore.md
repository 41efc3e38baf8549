# After a restore, `write` saved a finished run again, or took a new one for saved

**Found by.** An independent test of backups.

**How it showed.** A `write` that lost the answer to its last request saved all 1,000 increments again, though the backup held them. And after a restore from a subscriber, the same piped increment as the last before it exited 0 and saved nothing.

**Cause.** A backup holds no finished bookmark, and a missing one was taken for lost. A subscriber learns that a run has finished only with the next change, so its backup can hold one as unfinished.

**Fix.** A run compares the positions that it saved with the one that the new log was restored from. If the backup holds all, it is done. If it holds none, it saves again. Otherwise it stops and asks. The origins say whether a bookmark came from a backup, and an input that is meant anew stops and asks if such a one stands at its last line.

**Test.** `RunRestoreTest`.

**Cost.** After such a restore, a script that pipes in that same increment fails until it is run once with `--resume`.
