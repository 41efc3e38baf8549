# One Parquet part with ids as doubles lost its users' segments

**Found by:** An independent test with other people's tools.

**How it showed:** A data frame inferred doubles for one part's list of ids. Its 495 rows lost their `segments:ID` tags and gained one packed tag, and the build went live.

**Cause:** `ParquetList` chose between ids and floats file by file. In the same way a column could be text in one file and a list in the next, and a list of decimals became ids.

**Fix:** `TableColumns` reads every footer, and any CSV header beside them, and refuses a column with two meanings. A column whose footer shows only nulls and empty lists has none. The parts of one build tell the leader their meanings, which must agree. A list of decimals is refused unless `--prefix` says that they are ids.

**Test:** `TableColumnsTest`, `PartsAgreeTest.soIsOneWithAnotherMeaningOfAColumn`, `ListColumnsTest.aMistakeIsNamed`.

**Cost:** Parts are compared only under `release-5-1`, as older origins refuse the field.
