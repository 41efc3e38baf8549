# An epoch that compaction has emptied looks truncated

- **Found by** an independent test of the connector.
- **How it shows:** The connector has saved offsets 3 to 5 in epoch 1, and is stopped. Compaction drops them, and the partition moves to a new replica, which never learns of that epoch. The connector reports a truncation, and stops.
- **Why it cannot go on by itself:** In a second run, an unclean election brings back a leader that had other records at 3 to 5, of epoch 0, and compaction drops those. In both, Kafka says that epoch 0 ends at 6, and has no record from 3 to 5. The first has lost nothing. The second has lost three changes, which must be reported.
- **What it does:** It stops in both. `--skip-expired` then goes on, and saves nothing twice.
- **Test:** `EpochsTest.anOlderEpochThatEndsPastTheSavedOffsetIsNoTruncation`, which is expected to fail.
