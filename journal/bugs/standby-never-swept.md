# A standby never freed the expired tags of its own writes

- **Found by** an independent test of standbys and upgrades.
- **How it showed:** None of 30,000 expired rows was freed.
- **Cause:** A standby logged no sweep, as one could pass a write that was yet to be copied.
- **Fix:** It sweeps by [the primary's time](standby-dated-copies-late.md). Behind a primary of 0.4.0 or earlier it still logs none.
- **Test:** `StandbyRulesTest.ownWritesAndSweepsLeaveLaterCopiesTheirTimes`.
