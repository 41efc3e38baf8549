# Reverted direct writes got a warehouse job refused two nights later

**Found by** an independent test of the fixes to reverts.

**How it showed.** After the revert, `check` advised how to keep those writes. Once the log dropped them, the night got `log_gone`.

**Cause.** A build by offsets records up to where it lacks nothing, and counted void writes as lacking.

**Fix.** That position now lies past void direct writes, up to the first valid one. The notice and the warning begin there too.

**Test.** `DirectWritesTest.thoseThatWereRevertedAreNeededByNoNight`.

**Cost.** One build whose offsets have passed those writes must come before the log drops them. Otherwise the job needs `--force=former` once.
