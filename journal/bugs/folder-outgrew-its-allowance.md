# A subscriber's folder outgrew its allowance

**Found by** an independent test of subscribers.

**How it showed.** After a million increments and then 200 MB of large puts, no checkpoint was written. The folder held 194 MiB, where 48 MiB are allowed.

**Cause.** The log since the checkpoint was guessed from the mean size of all changes since the process started.

**Fix.** Its bytes are counted, also those that a stage replayed on a downloaded snapshot. Routes are still priced by the guess, as their log has not been seen.

**Test.** `PlanningTest.aCheckpointIsDueByTheLogsTrueSize…` fails with the guess. The script now ends at 33 MiB, and its control at 37 MiB.

**Cost.** None.
