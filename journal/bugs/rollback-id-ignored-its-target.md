# A rollback with a used id ignored its target

- **Found by** an independent test of rollbacks.
- **How it showed:** A second rollback with the same id and another `to` got 200, and changed nothing.
- **Cause:** Only the id was compared.
- **Fix:** An id that stands for another target, or for a build, is refused with `id_used`.
- **Test:** `RolloutTest.aRollbacksIdStandsForOneTarget`.
