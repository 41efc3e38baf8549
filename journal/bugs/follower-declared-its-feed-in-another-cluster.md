# A follower declared its feed in another cluster

- **Found by** an independent test of the connectors.
- **How it showed:** Another cluster took the origin's address, got a feed that never proved, and had unknown staleness from then on.
- **Cause:** Proofs named no log. The address was left out only once the writes' connection was back.
- **Fix:** A client's other calls name the log that it writes to. That covers the connector's proofs and a standby's too.
- **Test:** `OpenLinesTest.otherCallsNameTheLogThatIsWrittenTo`.
