# A restart with no source stayed unready, though it held a sound version

**Found by.** The manual's own caveats.

**How it showed.** A subscriber took version 2 by delta, and its log was then damaged. Restarted with no source, it loaded version 1 and served nothing.

**Cause.** Its note named only the last version, so any earlier one might have been rolled back.

**Fix.** The note also has the oldest version from which on nothing had been stopped or rolled back. A version that was left before it went live counts as stopped.
Once the wait for a source is over and rebuilding has stood still, the subscriber serves such a version, with unknown staleness, and catches up when a source returns.

It still stays unready if its disk has no whole table, only one that may have been undone, or no note to tell by. Any answer might then be wrong.

**Test.** `RestartStoriesTest.withItsLastVersionBeyondRebuilding…` failed, and passes. `.withItsRollbackBeyondRebuilding…` holds the other side.

**Cost.** One more number in the file `served`. A version can go back across a restart, also to a bad build that was replaced and never rolled back.
