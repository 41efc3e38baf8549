# Readers went back a version during a rollout

- **Found by** an independent test of attached readers.
- **How it showed:** An agent with a new name and an empty disk moved them from version 2 to 1.
- **Cause:** Only the disk said that a version had had its turn.
- **Fix:** A rolling version that was taken over has had it.
- **Test:** `WhatViewsAreToldTest.aTakeoverKeepsARollingVersionThatIsNotYetDueToItsName`.
