# An upgrade of Kafka is taken for a new topic

**Found by:** An independent test of the Kafka connector.

**How it showed:** The connector stops when Kafka 2.7 is upgraded to 2.8.

**Cause:** The zero topic id is saved as the identity, and the real id then differs from it.

**Still open:** No fix was tried. There is no test yet.
