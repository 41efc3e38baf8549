# A grown file doubled lines beside a run that had saved nothing

**Found by** reading the fix in `resume-lost-or-doubled-lines.md`.

**How it showed.** In a test that runs one `write` between any two requests of another: a file of two lines and its grown copy were both saved whole.

**Cause.** A run that had saved nothing was passed over, though it might be alive. Looking for earlier runs and listing oneself were two steps. And a short copy of a long file was known only if it held one of 12 samples.

**Fix.** A run lists itself only if nobody has since it looked, and otherwise judges its input again. It moves the bookmark of each like run that has saved no increment, so that run's next write is refused. A sketch also has hashes of the first 1, 2, 4 and so on changes.

**Tried and dropped.** Only weighed: asking whenever a like run has saved nothing. That stops the mended copy of a file that was refused whole. And sharing that run's bookmark from line 0: after a restore a finished run looks the same.

**Test.** `RunOverlapTest.aPlainWriteBetweenAnyTwoRequests…`, and `.runsThatWereKilled…` for the other side.

**Cost.** The overtaken run exits with 1. It keeps one of the 20,000 unfinished bookmarks, as does a refused file once it is mended. A file whose first half starts a recent run is a question, also if it is that run's first line alone.
