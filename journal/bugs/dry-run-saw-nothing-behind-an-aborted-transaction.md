# `--dry-run` saw no record behind an aborted transaction

**Found by:** An independent test of clients and connectors.

**How it showed:** It printed that 0 of 0 records could be used, and passed a wrong mapping.

**Cause:** `TopicSample` went back only twice as many offsets as it wanted records.

**Fix:** It goes further back until it has enough, or has reached the start.

**Test:** `KafkaIngestTest.aDryRunLooksBehindAnAbortedTransaction`.
