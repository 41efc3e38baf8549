# A `Writer` took an expired id for lost writes

**Found by:** An independent test of the core.

**How it showed:** With 300 older ids in use and 19,800 newer ones, a writer refused a good write with `writes_lost`, and asked for saved changes again.

**Cause:** The writer guessed from the count of newer ids whether its own could have expired. The origins forget the idlest, so older ids count too.

**Fix:** The refusal says how long an id can have been idle and still be known. The writer compares its own idle time with that.

**Tried and dropped:** Trusting the count only below 20,000 ids in all would miss losses in any cluster of some age.

**Test:** `WriterTest.anIdThatExpiresAsTheIdlestIsNoLoss`.

**Cost:** None.
