# A restore with `--table` forgot the dropped tables

**Found by** an independent test of upgrades and restores.

**How it showed.** A host that still listed a dropped table never became ready after its next start.

**Cause.** Drops were restored only if no table was named.

**Fix.** All are restored but those of the named tables. With `--as` none is, as the cluster may be another.

**Test.** `RecoveryRefusalsTest.aRestoreOfNamedTablesKeepsTheDropsOfAllOthers`, and the script `restore-by-table-forgets-dropped-tables`.
