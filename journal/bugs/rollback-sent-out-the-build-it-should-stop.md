# A rollback sent out the build that it should stop

**Found by.** Independent tests of publishing and of recorded histories.

**How it showed.** Version 1 was live, a bad version 2 was held at its canary, and version 3 was queued. `tidemark rollback` restored version 2, to the whole fleet, and exited 0.

**Cause.** The default was the newest version below the last number that had not been stopped, which can be rolling or queued. It was also worked out anew on each try, so after losing its number to a publish a rollback named the version that it was meant to undo.

**Fix.** The default goes by state: the live version if a later one exists, or else the newest retired one. One that has been rolled back from is refused. An origin keeps the target of an id, builds again by itself when a publish takes the number, and states the target in its 202, which the command then passes as `to`.

**Test.** `RolloutTest.withBuildsQueued…`, `.aBuildQueuedBehindARollback…` and `.aRollbackKeepsItsTarget…`. The independent scripts failed on 0.2.0, and hold now.

**Cost.** None. An HTTP caller that repeats an id at another origin must pass `to` itself.
