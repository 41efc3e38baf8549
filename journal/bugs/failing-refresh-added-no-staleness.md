# A refresh that kept failing added no staleness

- **Found by** an independent test of subscribers.
- **How it showed:** After three failures and 140 s, reads reported milliseconds.
- **Cause:** A host had lapsed only while no step was under way, and its two ways alternated with no gap.
- **Fix:** Trying a way again that has failed counts as having lapsed.
- **Test:** `WhatViewsAreToldTest.aRefreshWhoseWaysFailSlowlyInTurnAddsStaleness`.
