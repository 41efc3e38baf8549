# A standby waited for an unused table for good

- **Found by** an independent test of the operator's tools.
- **How it showed:** With `default` unused, `backup --all-tables` failed after a failover.
- **Cause:** `follow` refused a table with no version, so nothing ended the wait of `--await-restore`.
- **Fix:** Such a table is followed like any other, and takes its first version when there is one.
- **Test:** `NamedStandbyTest.anUnusedTableIsFollowedAndFailsOverLikeAnyOther`. `itWaitsForAPrimaryThatIsDownAtItsStart` relied on that refusal to end its follower, and now uses another.
- **Cost:** A `follow` of an unused table says so, but no longer fails.
