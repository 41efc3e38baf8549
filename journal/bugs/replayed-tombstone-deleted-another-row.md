# A replayed tombstone deleted another row

- **Found by** an independent test of the Kafka connector.
- **How it showed:** a replay with no mapping deleted 17, and kept user-17.
- **Cause:** the keys that the copy lists were ignored.
- **Fix:** such a copy stays set aside unless a mapping is given.
- **Test:** `MappingTest.aMappedTombstoneIsNotReplayedWithoutAMapping`.
