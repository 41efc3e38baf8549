# A standby of a table with only erasures refused every build

- **Found by** an independent test of recoveries.
- **How it showed:** After the failover, `publish` said to run `follow`.
- **Cause:** The seed still awaited the followed cluster's first table.
- **Fix:** Under the strict rules, a seed that began with no version awaits none once its follower is retired.
- **Test:** `NamedStandbyTest.aTableThatHadOnlyErasuresTakesABuildAfterAFailover`.
