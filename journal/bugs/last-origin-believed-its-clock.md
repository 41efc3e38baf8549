# Shrinking to one origin made its wrong clock the log's time

- **Found by** an independent test of the origins.
- **How it showed:** The log's time jumped two days at the last removal.
- **Cause:** A leader read its wall clock as soon as it was the only voter.
- **Fix:** It does so only if it started alone, and only once.
- **Test:** `LeaderClockTest`.
