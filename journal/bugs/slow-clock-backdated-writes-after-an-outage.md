# One slow clock backdated every write after an outage

- **Found by** an independent test of three regions.
- **How it showed:** One of three clocks was a minute slow. After an outage of 20 s only that origin and one other returned. Rows with a `ttl` of 15 s got 200 and were absent.
- **Cause:** The new leader went on from the last entry, and stepped only to the lower of two clocks.
- **Fix:** Every member carries the log's time on by its monotonic clock, which serves as the third witness. A leader that has restarted has no such witness, and refuses writes with a `ttl` until a majority of clocks agrees with its time. At first a follower left out the downtime of a cluster that had once been alone, and so doubted a right time; an independent test of the change found that.
- **Test:** `LeaderClockTest`. Its new cases need the new methods, so only the finder's script was seen to fail.
- **Cost:** After a restart with one origin down and one clock wrong, writes with a `ttl` wait.
