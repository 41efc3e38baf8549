# A downgrade after a restore or takeover split the origins' log

**Found by** an independent test of restores and standbys.

**How it showed.** With `release-5` still off, three origins went back to 0.4.1 and ended with three hash chains. They confirmed every write.

**Cause.** A restore holds the log's time before that feature. The Raft snapshot kept this in a field that 0.4.1 skips, so it dated the same entries otherwise.

**Fix.** The snapshot names `release-5` as soon as time may be held, so 0.4.1 exits and asks for an upgrade. `status` says from then on that no origin can go back.

**Test.** `StandbyRulesTest.aSnapshotNamesTheFeatureThatHeldTimeNeeds`, `FeatureGateTest.heldTimeShowsAsTheEndOfDowngrades`, `feature_matrix.py`, and the script `downgrade-after-a-restore-splits-the-log`.

**Cost.** After a restore or a takeover the origins cannot return to 0.4.1. A snapshot that 0.5.0 wrote lacks the name, so until the next one only `status` guards that step.
