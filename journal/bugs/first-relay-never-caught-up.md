# With the origins down, the first relay in the order never caught up

- **Found by** an independent test of relays.
- **How it showed:** Restarted on an empty disk, it stayed at position 0.
- **Cause:** Only a relay that was not listed could follow a later one.
- **Fix:** Any relay may, while that one is cut off too. A listed one leaves as soon as it has all the log, so the two do not go on following each other.
- **Test:** `RelayOutageTest`.
- **Cost:** In an outage, a relay's trials of other parents include the later relays.
