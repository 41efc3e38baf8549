# A standby's own writes moved copied increments into another window

- **Found by** an independent test of standbys and upgrades.
- **How it showed:** 13 of 20 expiring counters differed from the primary's.
- **Cause:** A direct write took the standby's time. The log's time never falls, so later copies were dated later than in the primary.
- **Fix:** Each round of `follow` passes on the primary's time. With `strict-rules` a direct write is dated by that, and only its `ttl` counts from the present. A primary of 0.4.0 does not state its time, and needs the upgrade too.
- **Test:** `StandbyRulesTest.ownWritesAndSweepsLeaveLaterCopiesTheirTimes`.
- **Cost:** One field each in a proposal, the Raft snapshot and `/v1/sources`.
