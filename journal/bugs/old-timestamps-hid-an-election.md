# Old timestamps hid an election, and a build dropped Kafka records

**Found by:** The project's own records, and then on real processes an independent test of builds.

**How it showed:** A job read a backfill with week-old timestamps. The broker lost five records, and five others took their offsets. The first connector reported no election, so the job's build dropped those five.

**Cause:** `MissedElections` dated an election by the next record's timestamp, which its producer sets.

**Fix:** Only a broker's timestamp dates one, as in `FirstStamp`. That also goes for the epoch with which a trimmed log begins.

**Test:** `KafkaNightsTest.oneAnswerCoversEveryPartitionAndOldTimestampsVouchForNoLaterStamp`.

**Cost:** For 48 hours after the first connector of a topic that has ever changed leaders, a stamp needs `leader_epochs` or `read_at`.
