# A corrected counter lost increments, and a reset was taken for an expiry

- **Found by** an independent test of builds against a model.
- **How it showed:** A job that lacked an early increment added 1,000 to a counter, which became 1,001 and not 1,051. Another dropped a counter that then passed through 0, and got the live 5 and not 7.
- **Cause:** Both the log's windows and the job's were guessed from sums that can match by chance.
- **Fix:** One unknown decides them all: the counter's deadline before the first increment that the build lacks. It is read from a stored chain. If none is old enough, every possible deadline is tried against the live table, the build and the log. If two counts remain, the build is refused and the row is named.
- **Test:** `CounterWindowsTest` and `ExpiringBuildsTest.aCorrectedCounterKeepsTheIncrementsOfItsWindow`. The audit's job no longer keeps expired counters for the origins' sake.
- **Cost:** A build with such a counter reads the log since the snapshot once more, and the chunks that hold those rows. A right build can be refused if no snapshot is old enough.
- **Left open:** Without such a snapshot, a counter that shows no deadline anywhere counts as plain. Refusing it would refuse every job that corrects a counter which passes through 0.
- **Failed attempts:** The model of builds found three faults in the first fix. It skipped a counter whose plain sum equalled the live count, which a correction can bring about. It trusted a live count that an earlier job had corrected. And where an earlier job had had a say, it took every drop for a reset.
  An independent test found a fourth: the log alone then overruled the live table's deadline, and a copy turned 1 into 51. Which rows an earlier job had a say in is now read from its record of edits.
