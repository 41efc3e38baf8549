# `write --resume` was ignored for a file with no increment

**Found by** an independent test of the clients and connectors.

**How it showed.** A grown file of `set_tags` was saved whole with exit 0. Its old lines undid a later change, and brought a deleted row back.

**Cause.** Such a file counts as harmless to repeat, and that was decided before the flag was read.

**Fix.** With `--resume` it goes on from an unfinished run of the same bytes. Otherwise it saves nothing, and says to write only the new lines.

**Tried and dropped.** Only weighed: recording these runs too. Every small `write` would make some 25 more requests, and push out the runs whose increments must not count twice.

**Test.** `WriteResumeTest.aResumeOfAFileWithNoIncrement…`.

**Cost.** Such a file cannot be resumed once it has grown.
