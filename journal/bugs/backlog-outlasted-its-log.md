# A backlog brought an erased user back after a failover, an upgrade or a restore

- **Found by** the author of [the first fix](backlog-brought-erased-user-back.md), and an independent test of it.
- **How it showed:** A feed was behind at an erasure. After one of those events, its older record of that user was saved.

| Event | Cause | Fix |
|---|---|---|
| Upgrade | A proof of 0.4.0 has no position, and such a feed was not screened | It counts by its age, to the hour. With no known age, it has passed no erasure |
| Failover | Copied erasures were never doubted | A follower proves only after the primary's feeds have. So its last proof says which erasures they passed, and the ledger keeps that through a takeover |
| Restore, or a standby's seed | The list noted the sources' offsets when it took an erasure, not when they had passed it | A watch names the sources that are behind. The leader stores the list again once they have passed, and a backup notes how they stand. The backlog is screened even if the backup already has the erasure |

- **Test:** `ErasedBacklogTest`. Its case for a failover required a record to be saved from a feed that had never caught up, which is this bug. It now has one erasure that the feed has passed and one that it has not.
- **Cost:** The list may be written twice for an erasure. More right records of returning users are set aside, until their feed has caught up once:
  - after the upgrade of a lone origin, for any erasure in its log
  - after a failover, for the erasures since the primary's slowest feed proved, or for all that were copied if only `follow --until-end` ever ran.
- **Not covered:** A subscriber's backup with `--forget-erasures`, and a list that 0.4.0 backed up, say nothing of backlogs.

## Faults of the fix

An independent test of restores and failovers found these.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Each later restore set aside a returning user's records | A seed's open backlog was handed on as open | A list that is handed out ends it at the source's offset, once the feed has proved there or on the primary. A restore goes by the backup's own list. A record that is saved between the backup's position and its list is still doubted. For a subscriber's backup, that is the list given | `ErasedBacklogTest` |
| A failover from 0.4.0 doubted every copied erasure | The takeover kept the follower's last proof only under `strict-rules`, which such a standby lacks | It always keeps it. No entry's outcome depends on that field, and 0.4.0 passes over it | `StandbyRulesTest` |
| A backlog undid a second erasure of a key after a restore | Every erasure of a key that was erased since the backup counted as a repeat | Only one that its offset or number shows to be. A repeat from `write`, or one whose author the log does not show, looks like a new erasure. So the key's resent records are then set aside until their feed has proved | `ErasedBacklogTest` |
| A followed file's backlog was saved unasked after a restore | Only writes with offsets were held to a seed's backlogs | A file's lines are too, so its follower asks until it has proved. It may ask about its own erasure, if the backup came before its next proof | `ErasedBacklogTest` |
