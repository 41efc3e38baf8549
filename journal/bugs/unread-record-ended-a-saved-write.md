# A record that the job never read ended an earlier saved write

**Found by:** An independent test of the core.

**How it showed:** A direct write set `consent=no`. A source record set the same tag, and was then lost by its source, or was a replay that the job skips. A true stamp past that offset brought `yes` back.

**Cause:** The rule that keeps the order of the log across a stamp took every record at or below the stamp for one that the build holds. It kept the value of the build, and dropped the lacking write before it. The bug came with that rule.

**Fix:** In a row that lacks an earlier change, an overwrite that is a replay or has a reused offset goes by the log.

**Tried and dropped:** Leaving such records out was weighed. If the job did read one, the earlier write would then be applied over it. The first fix doubted every change of a write that began with a reused offset; an independent test showed that this cost the corrections of up to a whole poll.

**Test:** `UnreadRecordsTest`, on a lost record and on a replay through two builds.

**Cost:** In such a row, a correction by the job to that one tag is not kept.
