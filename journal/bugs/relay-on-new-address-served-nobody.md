# A relay that restarted on another address in an outage served nobody

- **Found by** an independent test of relays.
- **How it showed:** A new subscriber that was given this relay never loaded.
- **Cause:** The relay handed out the stored catalog, with its old address.
- **Fix:** While it is cut off, its catalog lists it at its present address.
- **Test:** `RelayOutageTest`.
