# A `Writer` kept quiet about writes that a restore lost

**Found by** a reading of the manual's caveats against the brief.

**How it showed.** After a restore it took a new id and went on. Its changes since the backup were gone, and its program never knew.

**Cause.** Nothing compared what was confirmed with what the origins still had.

**Fix.** `Losses` keeps the last confirmed position. A loss is a restored log that starts before it, a receipt below it, a confirmed number that is unused again, or an id that is unknown before it can have expired. It is logged, and one later write is refused with `writes_lost`, or `close()` throws.

**Tried and dropped.** Positions alone miss origins that went back and have grown since.

**Test.** `WriterTest.aRestoredLog…` and `originsThatWentBack…`.

**Cost.** One good write is refused. The lost ones are not sent again, as a writer cannot keep all since the last backup. A move to a standby is told as a possible loss, since only its first position is known.
