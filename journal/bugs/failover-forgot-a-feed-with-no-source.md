# A failover forgot a feed that had no source yet

- **Found by** an independent test of standbys and upgrades.
- **How it showed:** Reads became fresh, though that feed had never read its input.
- **Cause:** Feeds were handed over only by way of their sources.
- **Fix:** Such a feed travels under a stand-in source, which a takeover drops. Before `strict-rules` is enabled the stand-in stays in the feed, and the refusal of its first proof says to retire it.
- **Test:** `StandbyTakeoverTest.aFeedWithNoSourcesIsTakenOver`.
