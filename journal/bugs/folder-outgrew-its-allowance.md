# A subscriber's folder outgrew its allowance

**Found by** an independent test of subscribers.

**How it showed.** After a million increments and then 200 MB of large puts, no checkpoint was written. The folder held 194 MiB, where 48 MiB are allowed.

**Cause.** The log since the checkpoint was guessed from the mean size of all changes since the process started.

**Fix.** Its bytes are counted, also those that a stage replayed on a downloaded snapshot. Routes are still priced by the guess, as their log has not been seen.
A rollout also put a checkpoint off tenfold, far past the allowance if the rollout was held. It now puts it off only as far as that allows.

**Test.** `PlanningTest.aCheckpointIsDueByTheLogsTrueSize…` fails with the guess. The script now ends at 33 MiB, and its control at 37 MiB.
A story in `RestartStoriesTest` required the tenfold wait. It now requires checkpoints during a held rollout, and failed before.

**Cost.** More hosts write a checkpoint during a rollout that is soon of no use.
