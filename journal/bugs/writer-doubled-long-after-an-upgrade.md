# `follow` doubled a named writer's writes if the table had ever come from 0.3.0

- **Found by** an independent test of standbys and upgrades.
- **How it showed:** A new writer resent its writes after a failover. The primary returned, and they were copied too.
- **Cause:** While any writer's numbers were unknown, the first number copied for a writer counted as no move. That state lasts for good.
- **Fix:** With `strict-rules`, an unknown writer counts from 0 in any copy that has changes. The list of all writers travels in a copy with none.
- **Test:** `StandbyRulesTest`.
