# A corrected counter lost increments, and a reset was taken for an expiry

- **Found by** an independent test of builds against a model.
- **How it showed:** A job that lacked an early increment added 1,000 to a counter, which became 1,001 and not 1,051. Another dropped a counter that then passed through 0, and got the live 5 and not 7.
- **Cause:** Both the log's windows and the job's were guessed from sums that can match by chance.
- **Fix:** One unknown decides them all: the counter's deadline before the first increment that the build lacks. It is read from a stored chain. If none is old enough, every possible deadline is tried against the live table, the build and the log. If two counts remain, the build is refused and the row is named.
- **Test:** `CounterWindowsTest` and `ExpiringBuildsTest.aCorrectedCounterKeepsTheIncrementsOfItsWindow`. The audit's job no longer keeps expired counters for the origins' sake.
- **Cost:** A build with such a counter reads the log since the snapshot once more, and the chunks that hold those rows. A right build can be refused if no snapshot is old enough.
- **A counter that shows no deadline** at first counted as plain. It is now refused like any other. So, without such a snapshot, is a job that corrects a plain counter which passed through 0, in a table with deadlines.
- **Left open:** If an earlier build already held the increments that this one lacks, the live count is no witness, and such a counter still counts as plain. `CounterWindowsTest.norADeadlineThatOnlyAFormerSnapshotHad` is expected to fail.
- **Failed attempts:** The model of builds found three faults in the first fix. It skipped a counter whose plain sum equalled the live count, which a correction can bring about. It trusted a live count that an earlier job had corrected. And where an earlier job had had a say, it took every drop for a reset.
  An independent test found a fourth: the log alone then overruled the live table's deadline, and a copy turned 1 into 51. Which rows an earlier job had a say in is now read from its record of edits.
