# A test's cluster took the ports of one that was stopped

**Found by:** CI, once.

**How it showed:** `LocalClusterTest` failed with "cannot listen on 127.0.0.1:7402".

**Cause:** By the order of the log, `PrivateFilesTest` ran beside it. That test stops its cluster and starts it again, and a cluster claims its ports only while it launches. The collision was not repeated on purpose.

**Fix:** Tests that stop nodes hold the spare port that any other cluster would claim.

**Cost:** None.
