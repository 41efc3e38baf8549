# `write --resume` lost lines, or doubled them

**Found by.** An independent test of the changes to `write`.

**How it showed.** A file grew while its `write` ran, and `--resume` was started beside it. Both exited 0, and the 1,000 new lines were never saved. And a file that had been resumed from a copy at another path, and then at its own, had 1,000 lines count twice.

**Cause.** A resumed run shared an unfinished run's bookmark, and either could mark it as finished, which does not say with which lines. After a finished run it began a bookmark of its own, so nothing tied two such runs together, and the first match was taken.

**Fix.** All resumed runs of an input move the first run's bookmark. Only that run's own bytes finish it; a resumed run leaves its last line and hash there. Of several earlier runs, the one that saved most is resumed, and one that saved more and looks edited is a question.

**Tried and dropped.** Only weighed: taking the longest and leaving the bookmarks apart. Two resumes at once then still save the same lines, as a new test showed of the old code.

**Test.** `RunOverlapTest`, `WriteResumeTest.aResumeGoesOnAfterTheLongestRunAtAnyPath` and `.resumesOfSeveralLengthsAtOnce…`. All failed without the fix. Both scripts broke before it and held after.

**Cost.** Each input that was ever resumed keeps one of the 20,000 unfinished bookmarks, which followers use too. A killed `--resume` must be repeated with that flag.
