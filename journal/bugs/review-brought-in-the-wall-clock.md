# The first review went by the wall clock

- **Found by** an independent test of subscribers.
- **How it showed:** With a wrong clock, live tags were hidden and a good table was vetoed.
- **Cause:** The log's time was set only once a table was loaded.
- **Fix:** It is set before the first review.
- **Test:** `WhatViewsAreToldTest.theFirstReviewHasTheLogsTime`.
