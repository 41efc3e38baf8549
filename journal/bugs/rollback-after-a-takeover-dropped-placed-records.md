# After a takeover, a rollback past placed records still set nothing aside

**Found by** an independent attempt to break [the first fix](rollback-past-placed-records-set-nothing-aside.md).

**How it showed.** A standby copied a later table and took over. There a build brought a source's first 100 records and was rolled back. They were gone, and `check` said OK.

**Cause.** A copied table raises the source's highest stamp to what its job may have read. The first fix took that upper bound as proof that an earlier table had the records.

**Fix.** Such a table marks the source's holders as untold, also in backups. The next build that is stamped past the records then counts as having brought them.

**Tried and dropped.** Not raising the stamp would let a replay count twice. Having a restored cluster say that its version 1 holds the records might refuse builds from position 0.

**Test.** `AdmissionTest.alsoAfterATakeover…`, which failed before. The script holds.

**Cost.** A primary that was restored or upgraded does not say which of its tables hold such records. After its standby takes over, a rollback of the first stamped build sets them aside though they may be there.
