# A dead follower's copy overwrote a write made after the failover

- **Found by** an independent test of standbys and upgrades.
- **How it showed:** A stalled link delivered a copy 20 s after the failover, and the old value came back.
- **Cause:** The ledger took a copy whether or not `tidemark.followed` was retired.
- **Fix:** With `strict-rules`, a takeover refuses all copies until a follower that started later has reached the primary and finished the seed again, under a ticket.
- **Test:** `StandbyTakeoverTest.onlyAFollowerThatStartsAfterATakeoverIsHeard`.
- **Cost:** One field in the Raft snapshot, and the refusal `taken_over`.
- **Still open:** Without that feature nothing refuses the copy. The finder's script broke in four runs, and held in a slower one, where the feature came about 8 s after the start. That the four failed over before it is inferred: their origins' logs were not kept. Left to try: a fence that needs only the standby's own origins to be upgraded.
