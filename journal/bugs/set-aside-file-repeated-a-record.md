# Under a freeze, the `--set-aside` file got the same record every 10 s

**Found by:** An independent test of clients and connectors.

**How it showed:** The origins listed the record once, and the file had it three times after a freeze of 25 s.

**Cause:** The partition's reader remembered what it had noted, and was made anew at each timeout.

**Fix:** `ConnectorProgress` remembers it until it is saved. A connector that restarts meanwhile still notes it again, as it cannot know that it did.

**Test:** `ConnectorProgressTest`.
