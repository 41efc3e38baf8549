# `--start-at group` skipped the records that a restore had lost

- **Found by** a review of the manual's caveats.
- **How it showed:** A partition that the backup did not know was placed after records that the restored table lacked.
- **Cause:** The group's offsets outlive the origins.
- **Fix:** A cluster that was restored or was a standby refuses that flag, and prints the offsets.
- **Test:** `KafkaRecoveryTest.aRestoredClusterDoesNotStart…`.
- **Cost:** Where those offsets are right, the operator gives them with `--start-after`.
