# After an outage, a row with a `ttl` was saved already expired

- **Found by** an independent test of the origins, and a review.
- **How it showed:** A write with a `ttl` of 8 s got 200 after an outage of 10 s, and was never visible.
- **Cause:** A new leader went on from the last entry's time until it had heard the other clocks, and took writes meanwhile. Also, a leader that was left alone kept what it had taken as the outage began, and committed it afterwards.
- **Fix:** It proposes nothing until it has a majority's clocks, asks for them at every tick, and makes way after 5 s without them. A leader that loses its majority forgets its uncommitted entries. At first it forgot them only in memory, and a restart brought them back. It now writes an empty frame that cuts them off.
- **Test:** `LeaderClockTest`, `ReplicationScriptsTest`.
- **Not done:** A follower's copy was [mended later](follower-kept-a-write-through-an-outage.md).
- **Cost:** After an outage, the first write also waits for one answer from a peer.
