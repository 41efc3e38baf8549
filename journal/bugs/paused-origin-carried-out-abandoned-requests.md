# A paused origin carried out requests that had been given up

- **Found by** an independent test of the origins.
- **How it showed:** An HTTP rollback with no ticket undid a later build, and a `create` revived a dropped table.
- **Cause:** A request with no ticket acted whenever it was read.
- **Fix:** For 3 s after standing still for 2 s or more, an origin answers 503 to an admin's requests that have no ticket.
- **Test:** `PausesTest`.
- **Cost:** A fresh request in those seconds must be sent again.
- **Not done:** Only a ticket guards against a request that a proxy or the network holds back.
