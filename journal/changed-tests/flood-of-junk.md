# A flood of junk now needs a flag

`KafkaNightsTest.aFloodOfJunkIsBoundedAndHoldsUpNoGoodRecord` sends 30,000 unusable records and then a good one. By default a connector now stops before such records,
which `KafkaFormatsTest` shows. The test gives `--skip-unusable`, which is what a connector did before. Its records, limits and assertions are the same.

A second reading found it as strict. The flag is the only change, and the changelog gives it as the way to keep the old behaviour.
