# A follower kept a write through an outage, and it was acknowledged already expired

- **Found by** a second reading of the faults that were said to have no fix.
- **How it showed:** Two origins were frozen with a write in their sockets. The leader dropped it, but they woke, elected one of themselves, and committed it with its old date.
- **Cause:** Only the leader forgot what it had not committed.
- **Fix:** Until there is a new leader, it tells its peers the last entry that it kept. One that is still in its term drops the rest. Release 0.4.0 ignores that field.
- **Test:** `ReplicationScriptsTest`.
- **Cost:** None measured.
- **Not done:** If the others elect a leader without hearing the former one, they must keep the write, as it may have been acknowledged.
