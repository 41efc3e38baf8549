# A plain `adopt` gave up the changes of a host of 0.4.1

**Found by** the project's own records, and shown on real processes by an independent test of restores and standbys.

**How it showed.** Such a host had the only copy of a write, and was away during `adopt`. It dropped the write when it came back.

**Cause.** Each host compares its state with the restored one by itself, and 0.4.1 does not know how. The origins asked only whether their own voters did.

**Fix.** A plain `adopt` is refused until `release-5` is enabled, which shuts those hosts out.

**Test.** `StandbyFeaturesTest.aPlainAdoptionWaitsUntilHostsThatWouldNotRefuseAreShutOut`, and the script `plain-adopt-gives-up-changes-of-an-old-host`.

**Cost.** After a backup of 0.4.1 is restored, `adopt` needs `--give-up`, or ten minutes and an upgraded fleet.
