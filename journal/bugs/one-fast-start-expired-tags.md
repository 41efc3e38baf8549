# One start with a fast clock expired tags for good

- **Found by** an independent test of the origins.
- **How it showed:** A lone origin started once 30 days ahead. The log's time stayed there.
- **Cause:** It believed any downtime that its wall clock gave.
- **Fix:** Past `--max-downtime`, seven days by default, it exits before it dates anything.
- **Test:** `FastClockTest`.
- **Cost:** After a real outage that long, it needs the flag once.
- **Not done:** A clock that is ahead by less cannot be told from an outage, and is still believed.
