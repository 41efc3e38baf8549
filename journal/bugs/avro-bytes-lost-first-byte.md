# An Avro key of plain bytes lost its first byte

- **Found by** an independent test of the Kafka connector.
- **How it showed:** an id of 16 bytes was saved under its last 15.
- **Cause:** a registry's serializers write no length before it, but one was read.
- **Fix:** the whole payload is the value.
- **Test:** `DecodersTest.aRegistrysPlainBytesHaveNoLength`.
