# A build by position dropped the records that a source was started past

**Found by:** An independent test of the core.

**How it showed:** Version 2 started a source at offset 99, and was held. The documented job cut, exported version 1 and published. Version 3 lacked those 100 records, and `check` said OK.

**Cause:** Only stamps with offsets were judged against the start of a source.

**Fix:** The commit knows which version was live at the cut. It refuses a build by position if a later one started a source.

**Tried and dropped:** Going by the newest cut at that position failed its test: in an idle log, a later cut by anyone passed the old build. The oldest counts.

**Test:** `UnreadRecordsTest.aJobThatReadTheTable…`.

**Cost:** A right build is refused if an older cut at its very position is still held. Once its cut is released, a build is judged by the live version.
