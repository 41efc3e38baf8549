# `--skip-expired` filled the cap on set-aside records

**Found by.** A lead from an independent test of the connector.

**How it showed.** Each gap of a compacted topic took one of the 10,000 entries, so a later unusable record of any source was kept with no copy.

**Cause.** Gaps were kept like records.

**Fix.** The origins sum a source's gaps from compaction into one entry, with their count and the range that they lie in. They are known by a message that 0.2.0 never sent, so its entries apply as before. A standby does not take an offset in such a range for unsaved.

**Tried and dropped.** Only weighed: summing in the connector, which still makes an entry for each poll.

**Test.** `SetAsideTest`, and `KafkaGapsTest` for one gap in a real topic.

**Cost.** Only the `--set-aside` file lists each gap. The entry gets a new id when it grows.
