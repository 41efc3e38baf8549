# An upgraded standby reported a false gap

**Found by** an independent test of the latest fixes.

**How it showed.** A primary and a standby of 0.2.0 were upgraded in place. At a takeover before the next build, 10 records were set aside as `rolled_back`, though the tables were equal.

**Cause.** The ledger began with no note of the followed versions that it had taken, nor of its own newest one.

**Fix.** The upgrade reads both from the remembered versions and their ids.

**Tried and dropped.** Nothing.

**Test.** `AdmissionTest.aStandbyOfTheFormerReleaseKnows…`, which covers both sides. The finder's script holds.

**Cost.** None.
