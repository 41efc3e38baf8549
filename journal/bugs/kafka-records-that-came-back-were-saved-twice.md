# Kafka records that were lost and came back were saved twice

**Found by:** An independent test of the connector.

**How it showed:** An unclean election made a stale replica the leader, and the source went back. That replica stopped before the old leader returned, which then led with its whole log. 110 increments gave a counter of 210.

**Cause:** A rewind cut the mark to the last common record, and so forgot which epochs and offsets had been saved beyond it.

**Fix:** The mark keeps bounds on all that was lost: its first and last epoch and its last offset, as in `0@0;0-0@109`. Before a record within them, the connector asks the present leader
whether it has that record, since a deposed one may have served it. If so it marks the source as adrift, exits and asks. One truncation never asks: the new leader's records have a later epoch.

**Tried and dropped**, on paper:

| Rule | Why not |
|---|---|
| Pass over the records that come back | A build that was published meanwhile has dropped their changes |
| Ask at any older epoch within a reused range, with no new mark | Also stops at an old leader's records that were never saved, which `anOlderLeadersLog…` reads |

**Test:** `KafkaNightsTest.savedRecordsThatAreLostAndComeBack…`, with and without records between the two elections.

**Still open:** the mark `adrift` and the operator's answer clear the bounds, so a third unclean election can double the second leader's records. To keep them, the answer
would have to say which of the lost records are to be read again. `recordsThatComeBackAfterAnOperatorsAnswer…` is expected to fail.

**Cost:** After such a return the partition waits for an operator. The bounds of several losses merge, so it may ask about records that were never saved.
A connector of 0.2.0 takes the longer mark for none, and drops the bounds; its own rewinds leave none.
