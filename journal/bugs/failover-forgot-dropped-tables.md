# A failover forgot dropped tables

- **Found by** an independent test of the operator's tools.
- **How it showed:** A subscriber that still listed a dropped table never became ready on the standby.
- **Cause:** `follow` copied no drops.
- **Fix:** It copies the primary's record of drops every 2 s, and before `--until-end` exits. It never drops a table that the standby has.
- **Test:** `DroppedTableBackupsTest.aStandbyHearsOfDrops`.
- **Cost:** One more request to the primary every 2 s.
