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

**Cost:** After such a return the partition waits for an operator. The bounds of several losses merge, so it may ask about records that were never saved.

## An operator's answer erased the bounds

**Found by:** An independent test of that fix.

**How it showed:** Kafka lost records below a published stamp, an operator answered, and the old leader returned: its 50 records were saved twice, at the second election already.
After an answer about returned records, a third election doubled those of the leader in between.

**Cause:** The mark `adrift` and the answer both replaced the whole mark. The answer also left no epoch for its offset, so a loss before the next start went unseen, and records that reused the offsets were dropped.

**Fix:** An answer speaks only of the log that Kafka has at that moment. It sets the bounds to every record of every earlier leader, which covers whatever was forgotten, and notes that log's epochs
and its last record within the bounds, as in `0@0;0-4/3@49`. A leader that has that record has the same log up to it, so those records are read, also after a clean election. A rewind ends the exception.

**Tried and dropped**, on paper:

| Rule | Why not |
|---|---|
| Carry the bounds through `adrift` | The origins and a standby write that mark too, a connector of 0.2.0 stops only at the bare word, and a source without epochs has no bounds to carry |
| Let the answer hold only under the leader that it was given to | A clean election within a backlog would ask again |

**Tests:** In `KafkaNightsTest`: `recordsThatComeBackAfterAnOperatorsAnswer…`, `recordsThatWereLostBeforeAnAnswer…`, `recordsThatAnAnswerHadRead…`, `aLossJustAfterAnAnswer…`, and for the healthy side `anAnswerLetsLostRecordsBeReadOnce…`.

**Cost:** Once a source has been placed, it asks at any earlier leader's records that an unclean election brings, saved or not, and at an unclean election within the backlog that the answer left. Placing asks one question for each epoch that Kafka keeps.

**Still open:** A connector of 0.2.0 notes no bounds when it goes back, and drops those that it finds. The source then has the offsets that were reused but not their epochs, so the lost records look like those in their place.
Asking at every such offset, weighed on paper, would stop an upgraded connector after one ordinary truncation. `recordsWhoseLossTheFormerReleaseSaw…` is expected to fail.
