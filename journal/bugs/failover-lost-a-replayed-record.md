# A failover lost a replayed record, and said nothing

- **Found by** an independent test of the operator's tools.
- **How it showed:** The primary died while its standby was copying a backlog. A replayed record was neither saved nor set aside, and `check` passed.
- **Cause:** The first piece of a backlog carried the primary's present count of set-aside records. A feed's retirement ran ahead of its last records in the same way.
- **Fix:** A count falls only once the copy has reached a head that was read after it. A source with a replay ahead counts at least one. A source keeps its feed until its last write is copied.
- **Test:** `StandbyTakeoverTest.aRecordCountsAsSetAsideUntilItsReplayIsCopied` and `aRetiredFeedIsTakenOverUnlessItsLastRecordsAreCopied`.
- **Cost:** After a failover during a backlog, the count is not exact. It can include a replay that was copied, and several records that no follower saw count as one.
