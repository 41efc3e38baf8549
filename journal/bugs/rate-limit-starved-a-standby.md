# A writer's rate limit throttled `follow`

- **Found by** an independent test of standbys and upgrades.
- **How it showed:** The standby fell behind without end.
- **Cause:** All copies counted as one writer.
- **Fix:** Copies are neither capped nor charged, as the primary has applied its own limits.
- **Test:** `RateCapsTest`.
