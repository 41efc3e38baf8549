# A cancelled task left a writer of chunks open on a table server

**Found by** `DividedBuildTest`, twice on a busy machine.

**How it showed.** After a build lost a server, another server never closed one of its writers.

**Cause.** Found by reading. The origin cancels the other servers' tasks and drops their pieces without waiting. A task that had yet to notice could then open an output in a piece that was closed already.

**Fix.** A closed piece opens nothing more.

**Test.** `DividedBuildTest.aServerThatIsLostFailsTheAttemptAndTheNextDoesWithoutIt`, which shows it only now and then.
