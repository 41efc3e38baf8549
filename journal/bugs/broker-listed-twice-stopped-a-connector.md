# A broker that was listed twice stopped a connector

- **Found by** an independent test of the latest fixes.
- **How it showed:** With the bootstrap list `A,A,B` and B frozen, the connector exited for lack of any broker.
- **Cause:** `Rollcall` gave A and B one id, so A seemed to hang too.
- **Fix:** It asks each address once.
- **Test:** `KafkaRecoveryTest.aNewClientKeepsABrokerThatIsListedTwice`.
