# A rollback served `abc+3`, and a row over the limit

- **Found by** an independent test of builds.
- **How it showed:** A build made a counter of a text tag, and emptied a wide row. Writers used both, and `rollback` exited with 0. Hosts then served `abc+3` and a row of 6 MiB.
- **Cause:** Writes are checked against the live version, and nothing checked a rollback.
- **Fix:** An operator's rollback is refused with `change_does_not_fit`, which names a row. It passes once those rows are overwritten, or with `--allow-misfits`. See [the decision](../a-rollback-must-fit.md).
- **Test:** `MisfitIncrementsTest`, and the script `rollback-serves-text-with-a-sum-beside-it`.
- **Cost:** A rollback of a rewrite compares both tables first, unless the origin has the earlier one in memory with no misfit. That was not timed.
- **Not done:** A write that is saved after the check, while the rollback goes out, is still checked against the live version alone. `VettingTest` shows it.
