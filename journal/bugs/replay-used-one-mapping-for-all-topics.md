# A replay used one mapping for all topics

- **Found by** an independent test of the Kafka connector.
- **How it showed:** clicks were saved as impressions, and opt-outs were dropped.
- **Cause:** one mapping served every feed.
- **Fix:** --all with a mapping is refused over several feeds. It cannot tell whether the mapping suits the only feed listed.
- **Test:** `KafkaFormatsTest.oneMappingDoesNotReplayAllOfSeveralTopics`.
