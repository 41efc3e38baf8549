# An hourly build's edits were judged at its publish, and not at its cut

- **Found by** the model of builds, on fresh seeds.
- **How it showed:** An hourly build removed a counter of 0, or changed a tag that expired seconds later, and the nightly job's value won. Another listed the deletion of an absent row, and the nightly job's row was lost.
- **Cause:** The record of edits compared the two tables after the log had been applied to both. Increments and deadlines in between hid some edits, and a new row made a deletion seem real.
- **Fix:** Such rows, and all in a table with deadlines, are compared with the base as its stored chain gives it at the cut. A build by offsets, or one whose chain is gone, is compared as before.
- **Test:** `HourlyEditsTest`, which failed without the fix.
- **Cost:** An hourly build with such a row reads the log since the snapshot, and the chunks that hold those rows. It was not measured on a large table.
