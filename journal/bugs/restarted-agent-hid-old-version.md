# A restarted agent called an outdated version fresh

- **Found by** an independent test of attached readers.
- **How it showed:** Staleness fell from 21 s to 9 ms on the same old version.
- **Cause:** The new agent took its try for an ordinary refresh.
- **Fix:** It keeps the inherited bound for as long as a newer version is due.
- **Test:** `WhatViewsAreToldTest.aTakeoverKeepsItsStalenessWhileANewerVersionIsDue`.
- **Cost:** An agent that restarts during its wave counts as stale until it has switched.
