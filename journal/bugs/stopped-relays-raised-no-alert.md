# Stopping every relay raised no alert

- **Found by** an independent test that followed the manual.
- **How it showed:** All relays got SIGTERM. `check` said OK, and `TidemarkNoRelays` did not fire.
- **Cause:** Both need a relay that is listed, and each had deregistered.
- **Fix:** While a table has subscribers and no relay is heard, one that leaves stays listed as silent. It is not offered as a parent.
- **Test:** `FleetStatusTest.theLastRelayIsMissed…`, and `TrustNightsTest`.
- **Cost:** Giving up relays altogether needs `tidemark forget`.
