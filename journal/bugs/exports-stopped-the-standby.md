# Four exports at one origin stopped the standby

- **Found by** an independent test of standbys and upgrades.
- **How it showed:** Nothing was copied, though two origins were idle.
- **Cause:** `follow` changed its origin only when a look failed, and not when the log was refused.
- **Fix:** It moves on after any failed round.
- **Test:** `StandbyTakeoverTest.anOriginThatGivesNoLogIsLeftForAnother`.
