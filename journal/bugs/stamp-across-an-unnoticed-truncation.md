# A true stamp across a truncation doubled or dropped records (open in part for a stamp without epochs)

**Found by:** An independent test of the core.

**How it showed:** With the connector down, Kafka lost offsets 10 to 19. A job read the 5 records that took their place, and published. The connector then went back and saved them again: 10 for 5. Or the job had read the lost records, the connector had not, and 10 saved records vanished.

**Cause:** A stamp is judged against the reused ranges that are known at its commit, and had no leader epochs.

**Fix:** A rewind below a published stamp marks the source as adrift, in the same entry. The connector exits and asks which records the job read.
A stamp may now carry `leader_epochs`. The commit refuses one that differs from the epoch that the connector saved at that offset. A source that the stamp starts gets
it as its mark, so the connector checks it against Kafka.

**A stamp with offsets alone:** When the connector meets a new epoch, it asks whether the topic allows unclean elections, and notes that in the mark. The first such stamp past that epoch's start is refused unless forced.
This needs nobody to have watched the election. The note is a leading zero, which 0.4.0 reads as the same epoch, and the refusal is behind `strict-rules`.
`KafkaNightsTest.aStampWithNoEpoch…` and `UnreadRecordsTest.pastAnUncleanElection…` fail without it, and `butNotOnATopicThatAllowsNone` is the other side.
On such a topic a clean election is asked about too. Each new epoch costs one more question to Kafka.

**Still open:** a loss on a topic that does not show that setting, as by an election that an operator orders, or where the connector may not read it. Take a leader that has offsets 0 to 9 when a clean election replaces it, and one that has 0 to 19 and is replaced by a replica with 0 to 9.
Both leave an epoch that ends at 10, the same log and the same end. So a connector that was away gets the same answers from Kafka, and the stamp 19 is right in the first case.

**Tried and dropped**, all on paper:

| Rule | Why not |
|---|---|
| Refuse offsets while the feed is unproved | Refuses every right build while a connector is down or behind, and misses `--until-end` |
| Refuse the first stamp past each new epoch | Refuses the night after every restart of a broker |
| The same, only for elections that no connector watched | Refuses nights after a connector's restart and under `--until-end`, and misses a connector that lags or is cut off |
| Refuse only if a connector saw a new leader that had not been in sync | A connector that watches has usually saved the lost records, and notices by itself. Its last list of replicas can be stale, so a rolling restart would look unclean |
| Note the highest end that the connector saw | Sees nothing while it is down, which is when a job gets ahead. A stamp that is ahead of the connector is refused already, and passes only once it has caught up |

**Test:** `KafkaNightsTest.aLossBelowAPublishedStamp…`, `aStampAmongLostRecords…`, `aSourceThatAStampStarts…` and `aCleanElectionAfterSuchAStamp…`, and
`UnreadRecordsTest.aStampThatNamesItsLeaderEpoch…`. The field was unknown before. `UnreadRecordsTest.aStampFromALostTail…` is expected to fail.

**Cost:** After such a loss, the partition waits for an operator. Release 0.2.0 refuses a stamp with `leader_epochs`. The connector counts the transaction markers that end an epoch to
the next one, so a right stamp on such a marker can be refused. An offset older than the mark's seven epochs is not checked.
