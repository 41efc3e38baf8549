# A feed and a build spell one timestamp in two ways

- **Found by** an independent test of the connector.
- **How it showed:** An Avro timestamp was saved as a number, and the same one from Parquet as text.
- **Cause:** Each reader has its own spelling, and the manual of 0.4.0 promises both.
- **Fix:** None. Either change would respell tags and keys under running feeds: see [the second reading](../changed-tests/spellings-from-kafka.md).
- **Test:** The script `leads/feed-and-build-spell-a-timestamp-differently`, which is expected to fail.
