# A missing middle part passed under DuckDB's names

**Found by:** An independent test of the nightly build.

**How it showed:** `data_0` to `data_9` without `data_4` was published, a tenth short.

**Cause:** Only three patterns of names were known, and an empty last part turned the check off.

**Fix:** Each number in a name makes a series, if it starts at 0 or 1 and is no date. At first only a number that ended the name did, which
missed `users.0.jsonl`, Redshift's `0000_part_00` and Snowflake's `data_0_1_0`. A short last part is left out of the test for
evenness.

**Test:** `NumberedPartsTest.aMiddlePartIsMissedUnderAnyName…`. It failed without the fix. The script that showed the bug holds now.

**Cost:** Evenly filled files that are numbered with a gap on purpose need `--force=parts`.
