# A restore counts old increments in the next window

- **Found by** an independent test of earlier leads.
- **How it showed:** A counter was 10 where it had been 1, after its source sent the same records again.
- **Cause:** An increment is dated by its save, and not by its record.
- **Fix:** None yet. A source would have to give each record's time, and a change would have to apply by that. The log's time never falls, and a sweep may already have freed the window, so this needs new formats and a new rule for sweeps.
- **Test:** `StandbyRulesTest.recordsThatAreSentAgainAfterARestoreKeepTheirWindows`, which is expected to fail.
