# A restore forgot reused offsets, and used set-aside ids again

**Found by:** An independent test of backups. Both were leads from reading.

**How it showed:** By the code: after a restore `offset_reused` could not fire, and an id noted earlier would replay or dismiss
another record.

**Cause:** Cursors did not carry a source's generation and reused ranges, and ids began again at 1.

**Fix:** `SourcePast` goes with each source's cursor, also to subscribers. In a log that took over, ids go on from the time in
milliseconds.

**Tried and dropped:** Carrying the last id would not do: the former log gave out more after the backup.

**Test:** `AdmissionTest.aSubscribersCursorsCarryAll…`, which fails without the fix.

**Cost:** Ids have 13 digits in such a log. Each night's stamp restates every source once in the stream.
