# A large pipeline deadlocked the Redis port

**Found by:** Independent tests of the ports and of faults that others have reported.

**How it showed:** redis-py's pipeline of 5,000 `HGETALL` on a Unix socket hung for 60 s, and got neither rows nor an error.

**Cause:** The port stopped reading while replies waited, and the client reads no reply until it has sent every command.

**Fix:** The port reads up to 16 MiB ahead, within its budget. Then it stops reading. If the client takes no reply for 3 s more, it gets an
error, and the rest of what it sends is discarded so that it can read that.

**Tried and dropped:** Only weighed: refusing at the limit at once would break clients that read while they send, which back-pressure serves
well.

**Test:** `RedisServerTest.aPipelineThatIsSentWhole…` and `aPipelinePastTheLimit…`. It failed without the fix. The scripts that showed the
bug hold now.

**Cost:** A client that never reads can hold 16 MiB of the port's budget for 3 s.
