# `follow` into an empty cluster exited if the primary was away

**Found by** an independent test of standbys under faults.

**How it showed.** The command ended with "no node could answer".

**Cause.** Seeding ran outside the loop that retries.

**Fix.** It is retried each second, and says so once.

**Tried and dropped.** Nothing.

**Test.** `ReloadTest.anEmptyClusterWaitsForAPrimaryThatIsAway`.

**Cost.** With a wrong address the command waits until it is stopped.
