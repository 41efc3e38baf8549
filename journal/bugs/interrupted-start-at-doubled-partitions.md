# An interrupted `--start-at` doubled the other partitions

- **Found by** an independent test of the connectors.
- **How it showed:** The command was killed after 2 of 64 partitions. The connector read the rest from their beginning.
- **Cause:** Each source takes a write, and any source with the topic's name and a number turned the search of the table off.
- **Fix:** The command marks one source adrift first, and places it last. No new source starts while one is adrift. Only the numbers of the topic's partitions count as its sources.
- **Test:** `KafkaFirstStartTest.anAnswerThatWasCutShortIsAskedForAgain` starts from the state after the first write.
- **Cost:** One more write.
