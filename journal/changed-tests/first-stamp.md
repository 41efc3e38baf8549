# A producer's timestamp no longer vouches for a stamp

`KafkaNightsTest.butNotIfItsJobReadAfterIt` expected no question if the first record after an election had a timestamp before the stamp's `read_at`.
A backfill's records always have, so the test demanded the very behaviour that lost them. It is now `norIsOneThatABrokerDatesBeforeItsJobRead`, with the same steps and checks on a topic with `LogAppendTime`.

`aSourceThatAStampStartsPastAnElectionIsAQuestion` now also runs with timestamps that are five days old, and its stamp has a true `read_at`. It looks for the election's offset in the new message.

A second reader finds the first as strict on its new topic, and the second stricter. A stamp with no `read_at` is now covered by `oneAnswerCoversEveryPartitionAndTheNextNightNeedsNone`.
