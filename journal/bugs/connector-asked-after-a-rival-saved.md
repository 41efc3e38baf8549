# A connector could exit with a false question

**Found by:** A review of the tests that fail now and then.

**How it showed:** `KafkaIngestTest` failed once on a loaded machine. The failure was not reproduced, so this cause is from reading.

**Cause:** `Locator` read the sources, and then the group's offsets. If another connector saved in between, the group had offsets for a
source that seemed not to exist.

**Fix:** Before it asks or reports dropped records, it reads the source again, and starts over if that has moved.

**Test:** None forces the race. `KafkaIngestTest.everyRecordIsSavedOnce…` runs rivals.

**Cost:** One more request before a refusal.
