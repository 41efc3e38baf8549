# A leader whose disk stalled kept the lead

**Found by** the audit, whose `sick` was then given an evenly slow disk.

**How it showed.** With a disk that hung for 200 ms at a time, `check` said OK and the lead stayed.

**Cause.** One prompt sync cleared the record of slow ones.

**Fix.** Slow time adds up, and prompt time takes off twice its length. The audit's `sick` has the stalling disk again, beside the slow one.

**Test.** `SicknessTest`, with `STALLING_DISK`. With the fix taken out, it fails.
The audit's `sick` passes with the stalling disk on seed 21, which had failed.

**Cost.** A disk counts as well half a second after it is mended, not at once.
