# A replay after a rewind moved a standby's source

- **Found by** an independent test of standbys and upgrades.
- **How it showed:** The primary stood at offset 95, and the standby at 2 or 98. A failover doubled or skipped records.
- **Cause:** `follow` took the offset of every change for its source's, but a replay has that of the record that was set aside.
- **Fix:** `/v1/log` says where a batch leaves a source, as `source_offset`, and `SourceMove` goes by that. A write counts as a rewind only at an offset that was reused. A primary of 0.4.0 does not state the offset, so upgrade it before replaying a record of a lost tail.
- **Test:** `StandbyTakeoverTest.aReplayAfterARewindLeavesTheSourceWhereItIs`.
