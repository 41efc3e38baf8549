# After a long cut, a version crossed into a region three times

- **Found by** an independent test of relays.
- **How it showed:** A region that was cut off for 45 s fetched 2.7 to 3.7 copies.
- **Cause:** Its silent relays were taken out of the catalog, so each of its nodes fetched from afar.
- **Fix:** Relays are taken out only once some node of their region has been heard for 30 s.
- **Test:** `RosterTest`.
- **Cost:** The relays of a region that is wholly dead stay listed until they are forgotten.
- **What was left:** on overloaded cores it [still crossed twice](late-gateway-drew-a-second-copy.md).
