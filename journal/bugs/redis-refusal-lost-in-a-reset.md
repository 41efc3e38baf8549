# A refusal on the Redis port could be lost in a reset

**Found by:** `RedisServerTest.aPipelinePastTheLimit…`, which failed once on two cores.

**How it showed:** The client got "Connection reset" in place of the error that says why.

**Cause:** The port closed as soon as its reply was written. A socket that is closed with input unread is reset.

**Fix:** It ends only its own side, discards what still comes, and closes when the client does or after 3 s.

**Tried and dropped:** Nothing.

**Test:** `RedisServerTest.aClientThatGoesOnSendingAfterARefusal…`.

**Cost:** A refused connection can stay open for 3 s.
