# Reused offsets proved a feed, and ended a load

- **Found by** an independent test of clients and connectors.
- **How it showed:** After an unclean election, while a dead connector held the partition, staleness read 0.2 s with records missing. `--until-end` exited with 0.
- **Cause:** Both compared offsets alone. Only a partition's holder compared epochs.
- **Fix:** Both check each source's epochs against the present leader's log.
- **Test:** `KafkaReusedOffsetsTest`.
- **Cost:** A proof asks for the sources until each has a record of its present leader, or all of its records. The check and the proof are two calls, so a deposed leader's records that are saved between them can still pass one proof.
