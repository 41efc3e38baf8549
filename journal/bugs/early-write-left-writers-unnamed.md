# An early write left a new cluster's writers unnamed

**Found by** the project's own records, and shown on real processes by an independent test of reverts.

**How it showed.** A writer was retrying as a new cluster started. For several seconds the log named no writer.

**Cause.** A write made the cluster used, and a used cluster listens to its fleet before it enables a feature.

**Fix.** A table's first write, and the creation of a table, wait for the features that are about to be enabled. A silent founder does not hold those up.

**Test.** `FeatureGateTest.aNewClusterHasItsFoundersFeaturesThoughOneHasFallenSilent`, and the script `early-write-leaves-writers-unnamed`.

**Cost.** A write in a cluster's first moments gets 429, and is sent again.
