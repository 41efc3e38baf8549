# Sixty reads a second at an origin stopped a part of a placed table

**Found by:** An independent test of table servers.

**How it showed:** With the servers 40 ms away, over 80% of the reads failed, and increments waited up to 17 s.

**Cause:** Each read paused the part where its rows stood, for one round trip, and the lowest pause holds. Overlapping reads never let it advance.

**Fix:** A pause stops the part at the last change that the server knows of. So whatever a check or another read awaits is held up only by pauses that began before that change, for one round trip.
Sharing a pin among waiting reads seemed needless after that. Then, on starved cores and with no delay, 1,080 of 2,399 reads failed: each slow pin was retried beside the new ones.
So reads that come while a pin of their parts is being made now share the next.

**Test:** `PlacedStoriesTest.readsThatOverlapHoldUpNoWrite` and `readsThatWaitShareAStateWhichIsNewEnoughForEach`.

**Cost:** A read also waits for the server to apply what it has been sent, and up to 200 ms for the pin before it.
