# A rollback stopped a placed table's increments while the servers loaded it

**Found by:** An independent test of table servers, and a review of the code.

**How it showed:** With no subscriber to slow the rollout, increments waited 8 to 28 s.

**Cause:** The rollback went live at once, and a server answered checks only from the live version. An origin checks against the version before until the live one has loaded.

**Fix:** The leader asks for the version before while no server of the part has the live one. A server that merely lags behind the others never answers from old rows.

**Test:** `PlacedStoriesTest.writesAreCheckedWhileTheServersLoadARollback`.

**Cost:** As at an origin, an increment of that moment may meet text in the restored version.
