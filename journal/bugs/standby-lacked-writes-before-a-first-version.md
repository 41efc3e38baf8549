# A standby followed a table whose earlier writes it could not get

- **Found by** an independent test of the fix for unused tables.
- **How it showed:** The table had writes and no version. After a failover, every publish was refused.
- **Cause:** That fix let `follow` start on any table with no version, and only a first version brings earlier writes.
- **Fix:** It refuses such a table again, as 0.4.0 did, unless its only writes are erasures. Such a table still takes no build after a failover.
- **Test:** `NamedStandbyTest.aTableWithWritesIsNotFollowedBeforeItHasAVersion`. The same steps passed `follow` without the fix. `aFirstBuildReachesAStandbyThatBeganBeforeIt` now writes after `follow` has begun.
