# A writer with far origins never recovered from an outage

**Found by:** Reading the counts of the audit's `regions`: 1,032 writes saved, and 29,377 of unknown outcome. An earlier run had 2,547 and 32,435, and no check had objected.

**How it showed:** Its `Writer` has a timeout of 4 s and makes about 200 writes a second. It saved 62 in 160 s, though the origins were healthy for most of that time.

**Cause:** After an outage longer than the timeout, the oldest write in the queue is about to expire. A request holds writes whose deadlines are within a fiftieth of the timeout, here 80 ms,
and it needs two answers of 200 ms: a new id, and its own. It failed, and by then the next was as old. With the default of 30 s, answers of 300 ms would do the same.

**Fix:** `LoadShedder`. While old writes keep failing, the writer times requests for an id that have a whole timeout. Once two were answered, it gives up the writes that have less left than three times the quicker one, and at most half the timeout.

**Tried and dropped:** Only weighed. Sending the newest first breaks the order of writes. A margin that doubles with each failure would halve the timeout in a real outage.

**Test:** `FarOriginsTest`. Without the fix it had not recovered after 300 s of its clock.

**Cost:** Some writes fail a little before their timeout, and an outage can leave a few unused writer ids.
