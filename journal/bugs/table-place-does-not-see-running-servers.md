# `table place` said that no server answered while three ran

**Found by:** An independent test of table servers.

**How it showed:** The servers had one `--origin`, and the command went to another origin.

**Cause:** Until a table is placed, an origin knows only of the servers that ask it for the list of tables.

**Fix:** Every three seconds a server calls every origin of the catalog.

**Test:** `IdleServersTest`.

**Cost:** A look-up and one small request to each origin, every three seconds for each server.
