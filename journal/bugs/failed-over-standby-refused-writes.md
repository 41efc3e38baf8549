# A standby that had taken over refused every write for good

- **Found by** an independent test of standbys and upgrades.
- **How it showed:** A `follow` ran for a moment after the failover. Every write then got `copy_behind`, and `sources retire` changed nothing.
- **Cause:** The follower declared its feed again with no sources. Writes wait while that feed exists, and the ledger retires a feed with a source's name only if it lists that source.
- **Fix:** `retire` first gives such a feed its source, which also cures a standby that is stuck already. With `strict-rules`, the follower's feed cannot be declared while its source is retired.
- **Test:** `StandbyTakeoverTest`.
