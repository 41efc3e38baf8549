# Wrong stamps, and a build without its last part, pass the checks

**Found by:** The audit's own measurements, in `MistakeRatesTest`.

**How it showed:** Some stamps that are a few changes off, Kafka's committed offsets, and a folder that lacks its last part are
published as `could_not_tell`.

**Cause:** An origin sees only the rows, the stamp, the cuts and the log, and a job may change any row. For each of these mistakes
there is a right job that sends the very same request. A stamp one increment late is a job that takes 1 off that counter.
Committed offsets are a job that undoes or ignores each partition's last record. A missing part is a job that expires those rows.
Yesterday's stamp, with today's cut released, is a second run on yesterday's cut. No check can refuse the one and pass the other.

**Fix:** In part. What the origins do know for certain is now refused in the commit: a stamp before a source's start, past a
replay, or blind to a former log. The stamp file can carry `rows`, which catches every lost part with no flag to remember. The
rest is open, and cannot be closed at the origin.

**Tried and dropped:** Demanding `rows` would stop every existing job. Refusing a position that is no cut would refuse right
builds that `MistakeRatesTest` lists. Neither was built.

**Test:** `SeamStoriesTest.aStampThatCountsTheRows…`; the field was refused as unknown before.
`SeamAuditTest.aStampThatIsOneChangeTooLate…` is expected to fail.

**Cost:** None. Release 0.2.0 refuses a stamp with `rows`.
