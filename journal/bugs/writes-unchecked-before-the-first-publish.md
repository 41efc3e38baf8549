# Before the first publish, an increment overwrote text

- **Found by** an independent checker of histories.
- **How it showed:** Two acknowledged increments turned `paused` into `1`, and saturated a counter.
- **Cause:** With no table, the leader forgot each write as soon as it was saved.
- **Fix:** Until the first publish, a leader keeps the rows that the log alone makes, and checks against those (`UnpublishedRows`).
- **Test:** `TablesTest`.
- **Cost:** Memory for those rows. If they do not fit, or the log's start is gone, writes go unchecked as before.
- **Not done:** A write is still not checked against a build that is yet to go live.
