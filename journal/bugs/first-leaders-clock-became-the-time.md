# One origin's wrong clock became a new cluster's time

- **Found by** a review of the code.
- **How it showed:** The first leader was two days ahead, and so was the log from then on.
- **Cause:** With no witness yet, it dated the first entry by its own clock.
- **Fix:** See [ttl-counted-from-before-an-outage](ttl-counted-from-before-an-outage.md).
- **Test:** `LeaderClockTest`.
