# A `Writer` answered after twice its timeout

**Found by** an independent test of the feeds.

**How it showed.** In an outage some futures failed after 19.9 s, with a timeout of 10 s.

**Cause.** A request was tried until the deadline of its last write, and could hold a whole timeout's writes.

**Fix.** A request holds only writes whose deadlines are within a fiftieth of the timeout. Callers that wait for room take turns, so deadlines stay in order.

**Tried and dropped.** The earliest deadline was weighed: it fails the later writes before their time.

**Test.** `PipelineModelTest.noWriteIsTriedForMuchLonger…`. The script failed on 0.2.0 and now holds.

**Cost.** A backlog leaves in up to 50 more requests.
