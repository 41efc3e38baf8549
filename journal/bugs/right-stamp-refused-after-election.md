# A right stamp with `leader_epochs` was refused after a clean election

**Found by:** An independent test of the connector.

**How it showed:** The connector caught up on a transactional topic across a change of leader. A stamp at the old epoch's last offset was refused with
"Kafka has lost the record".

**Cause:** The mark began each epoch just after the last record that was saved, so markers and aborted records of earlier epochs were filed under the new one.

**Fix:** When such offsets lead up to a new epoch, `Partition` asks the leader where each epoch among them ends.

**Test:** `KafkaNightsTest.aStampAtATransactionsMarkerHasTheEpochOfThatMarker`, which fails without the fix. A wrong epoch there is still refused. The script holds.

**Cost:** One more question to the leader for each such epoch. Marks that were saved before stay as they are.
