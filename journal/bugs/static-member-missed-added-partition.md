# A connector with `group.instance.id` never read an added partition

**Found by:** An independent test of the connector.

**How it showed:** It logged that the topic had grown, and went on with the old partitions, also after a restart. Staleness grew without bound.

**Cause:** The connector subscribes again to have the group rebalance. Under the classic protocol a static member that does so, or restarts, gets its old partitions back.

**Fix:** Once such a member knows all partitions, at its start and after growth, it asks for a rebalance unless it holds them all.

**Test:** `KafkaSetupsTest.aStaticMemberReadsPartitionsThatWereAddedWhileItRanOrWasDown`. Its classic case fails without the fix. The script reads the partition in 1.2 s.

**Cost:** In a group of several static members, a restart of the one that assigns costs one rebalance.
