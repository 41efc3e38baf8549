# A lost part of a Spark folder was published, though its checksum was left

**Found by** an independent test of table files, with folders that Spark 4.1.2 wrote.

**How it showed.** One part in eight was removed after `partitionBy`, `maxRecordsPerFile` or `bucketBy`. `publish` exited with 0, and 1,000 of 8,000 rows vanished.

**Cause.** Checksums were sought only in folders that still had a part, and counted only if a part's name differed in nothing but its first number. All the files of one task counted as one part.

**Fix.** `LostParts` looks in every folder that is read, and compares names without their task, bucket and counter. A gap in one task's counters is refused even without a checksum.

**Wrong guess.** A lone `-c001` seemed to prove a lost `-c000`. Some committers give each file an id of its own, so two files must share a name.

**Test.** `LostPartsTest`, which also has the case that `NumberedPartsTest` had. The script broke before the fix, and holds.

**Cost.** The folder is listed twice. These refusals now come before any row is read.
