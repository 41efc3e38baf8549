# An interrupted upload could be left behind

**Found by:** A failure of `ResumeTest`, whose link was then changed to avoid it.

**How it showed:** The answer to a retry was lost too. The origin had opened an upload whose name the command never learned. It
held the kept rows for up to ten minutes, and the table was sent whole again.

**Cause:** The origin chose the name by which the next attempt replaced an upload.

**Fix:** The command draws one id for its series of attempts. An origin ends the series' earlier attempt before it starts another.

**Tried and dropped:** Letting the command name the upload itself would let a delayed slice of one attempt land in the next, as
duplicate keys.

**Test:** `ResumeTest`, with a link that also loses that answer, failed without the fix.

**Cost:** None.
