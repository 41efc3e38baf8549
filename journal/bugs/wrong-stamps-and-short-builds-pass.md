# Wrong stamps, and a build without its last part, pass the checks

**Found by:** The audit's own measurements, in `MistakeRatesTest`.

**How it showed:** Some stamps that are a few changes off, Kafka's committed offsets, and a folder that lacks its last part are
published as `could_not_tell`.

**Cause:** An origin sees only the rows, the stamp, the cuts and the log, and a job may change any row. For each of these mistakes
there is a right job that sends the very same request. A stamp one increment late is a job that takes 1 off that counter.
Committed offsets are a job that undoes or ignores each partition's last record. A missing part is a job that expires those rows.
Yesterday's stamp, with today's cut released, is a second run on yesterday's cut. No check can refuse the one and pass the other.

**Fix:** In part. What the origins do know for certain is now refused in the commit: a stamp before a source's start, past a
replay, or blind to a former log. The stamp file can carry `rows`, which catches every lost part with no flag to remember. Two more cases
have evidence outside the rows. A typed position that is no cut, under 15 changes from a cut that was read, is refused if one change is at stake; it took 15, and an early one was never presumed wrong.
And a part is missed if Hadoop's `.crc` file of it is left, even the last.

The rest is open, and cannot be closed at the origin. Let the live row be `seen=5`, and the log hold one increment and no cut. A job that read nothing of the log and is stamped 1 sends
`seen=5, --at 1`. So does a job that read the increment and takes 1 off. The origin's state and the request are equal, and the right tables are 6 and 5.
Likewise a folder of parts 0 to 6 out of 8 is, byte for byte, that of a job which dropped the eighth's rows and wrote seven.

**Tried and dropped:** Demanding `rows` would stop every existing job. Refusing a position that is no cut would refuse right
builds that `MistakeRatesTest` lists. Comparing the number of parts with the last
night's would refuse a job whose engine chooses that number. None was built.

**Test:** `SeamStoriesTest.aStampThatCountsTheRows…`; the field was refused as unknown before.
`MistakeRatesTest.aStampThatIsOneChangeOffTheCut…` failed for the early stamp, and `NumberedPartsTest.aChecksum…` failed, without their fixes.
`SeamAuditTest.aStampThatIsOneChangeTooLate…` is expected to fail.

**Cost:** A right build that is typed just beside another's cut, and does not show the changes between, needs `--force=cut`. Release 0.2.0 refuses a stamp with `rows`.
