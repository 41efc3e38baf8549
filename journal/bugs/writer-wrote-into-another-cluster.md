# A sender wrote into the cluster that took its address

**Found by** the work on cluster identity, which left it open.

**How it showed.** A `Writer` with one address, any command and any HTTP caller wrote into whichever cluster answered there.

**Cause.** A new log at every address was taken for a restore, and no request named a log.

**Fix.** An origin tells on a line which log it was restored from, and a `Writer` or `write` moves only to such an heir. Any request can carry `Tidemark-Log`, which `--log-id` and `logId` set.

**Tried and dropped.** A new field for all lines: writers of 0.2.0 refuse trailing bytes, so it is sent only on request. Only weighed: remembering each address's log in the user's home folder. A job in a new container has none, and a local cluster that is made anew would be refused.

**Test.** `WriterTest.anotherClusterAtItsOnlyAddress…` and `aRestoredLog…`. They replace a test that required a write into wiped origins.

**Cost.** A `Writer` must be made again after origins were created anew with no restore. A process that has just started, and is given no id, has nothing to compare: no default can mend that.
