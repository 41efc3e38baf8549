# A refresh that kept failing added no staleness

- **Found by** an independent test of subscribers.
- **How it showed:** After three failures and 140 s, reads reported milliseconds.
- **Cause:** A host had lapsed only while no step was under way, and its two ways alternated with no gap.
- **Fix:** Trying a way again that has failed counts as having lapsed.
- **Test:** `WhatViewsAreToldTest.aRefreshWhoseWaysFailSlowlyInTurnAddsStaleness`.

## It came back with draining

- **Found by** the same script, once it had been adapted. It had stopped reaching its trigger, and we had guessed that its host was simply drained now.
- **How it showed:** Version 2 did not fit at all. After three failures and 260 s, reads reported 7 ms.
- **Cause:** A first lack of room no longer counted as a failure, since it may lead to a drain. The delta was avoided for only 10 s, so a slow host tried it again, and that did not count either.
  A host whose drain failed went back to its old rows, and that switch forgot the failure.
- **Fix:** A delta that lacked room stays out of the way until no other way is open. Loading beside the table a second time counts as having lapsed, and so does a failure after the rows were dropped.
- **Test:** `WhatViewsAreToldTest.aRefreshThatSlowlyMeetsTheCapAddsStalenessUnlessADrainMakesRoom`.
