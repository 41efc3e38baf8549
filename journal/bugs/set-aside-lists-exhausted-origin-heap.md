# Set-aside records in many tables killed origins

- **Found by** an independent stress test.
- **How it showed:** One topic with a broken producer fed many tables. An origin ran out of heap in the 17th, and again after each restart.
- **Cause:** The limit of 16 MiB was for each table, and each table also kept its last Raft snapshot, with a second copy of the records.
- **Fix:** Past 64 MiB in all, the leader proposes only the offsets of unusable records, which the source's `not_kept` entry counts. Every table may still keep 256 KiB. A table lets go of its snapshot once that is taken. Entries apply as before.
- **Test:** `SetAsideRoomTest`.
- **Cost:** More records may have to be read from their feed. Records that are stored already, or that a standby or a restore copies, are not cut down.
