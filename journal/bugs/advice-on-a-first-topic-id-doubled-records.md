# The advice on a topic's first id doubled records

- **Found by** an independent test of the connector.
- **How it showed:** After an upgrade of Kafka from before 2.8, the connector said to read the topic from its start.
- **Cause:** It took the id that stands for none for another topic's.
- **Fix:** It says what happened, and prints the offsets from which a new source goes on.
- **Test:** `KafkaRecoveryTest.theAdviceOnATopicsFirstId…`, with a source as the old Kafka would have left it.
- **Cost:** It still stops once. An upgraded topic and its namesake in another cluster can have the same offsets and epochs, and going on in the second would skip records.
