# Exactly once from Kafka, and never in silence

## The problem

The first connector rested on one rule: a write is saved only if its source stands at `after`. That holds through
crashes, rebalances and rivals, but it assumes that an offset names one record for ever, that a source names one
partition, and that a missing source means "nothing applied yet". Each assumption failed in an ordinary accident.
`KafkaIngestTest` and `KafkaNightsTest` were run against a24d765 first, on real brokers:

| Accident | What a24d765 did |
|---|---|
| An unclean election loses 50 saved records, and others take their offsets | Never saved all the new ones, running or restarted |
| The origins are created anew under a running connector | Applied the topic again |
| A second `--source`; a first start beside a table that holds the topic | Applied the topic again |
| A first start after records expired | Went on without a word |
| One partition has no broker | Another partition's record was not saved within 5 s |
| A partition is added | Not read within 20 s (the client's metadata lives for 5 minutes) |
| A producer adds a timestamp | Dropped the record |

The options below were weighed by argument, not built, unless a figure is given.

## Truncation

An offset and its leader's epoch do name one record, and the consumer can check such a pair with the broker. So the
source keeps the epochs that it has read, as its `mark`, saved with each write. Three things were not obvious:

- One epoch is too little. After two unclean elections the broker answers with the end of an *older* epoch, which
  can lie past the point where we left that epoch. The mark keeps where each of the last seven began.
- The consumer checks its position when the leader changes, but records that it had already fetched from the old leader
  can still be handed out afterwards. So the first record of a new epoch is accepted only straight after a checked
  seek. That costs one refetch for each change of leader.
- A source of 0.1 has no mark. The connector reads its last saved record again, unsaved, to learn one. If Kafka has
  lost that offset by then, nobody can say where the new records begin. The connector marks the source `adrift` at the
  origins before it exits, because the partition will soon be long enough to hide the loss from the next start.

Once the parting point is known nothing is ambiguous, so the connector goes on, and leaves an entry that fails
`check`: the table holds changes that Kafka and any warehouse may not.

| How to log the new records | Against it |
|---|---|
| A new source for each life of the partition | Every build's offsets file must change on the night of the accident |
| Shift offsets, so that they never fall | `log --positions` and every stamp disagree with Kafka for ever |
| Repeat the highest offset until it is passed | A stamp among the reused offsets doubles the new records, even if it counts in the new life |
| **Let them fall once** | A stamp among the reused offsets may count in either life. It is refused, with `--force=reused` |

A falling offset spoils the compare-and-set: a delayed copy of "49 to 99" fits again after a rewind to 49. Writes
therefore name the source's `generation` too. A write that names one also needs the source to exist, which is what
stops a running connector at origins that were created anew. A log id in each write would do that as well, but would
also stop it at a restored cluster, where going on is right.

The consumer reports no parting if an older epoch ends exactly at our offset, so the connector [asks for itself](bugs/kafka-truncation-at-saved-offset.md).

## Where to start

Asking on every first start beside a table is safest, but breaks the documented order (publish, then connect) for
everyone. A table cannot hold a record that is younger than it, so the connector asks only if the partition's first
record is older than the newest version, or if something shows an earlier reader: the group's offsets, or a source with
the same topic id. The timestamp is the producer's, so a producer whose clock is ahead by more than the age of the
topic at the publish defeats that one test.

The rule is for each partition by itself. "A partition whose siblings have sources is new" was the first idea, and is
wrong: an empty sibling gets its source at once, and would vouch for the rest. Only a partition that appears under a running
connector is spared the test of age.

The answer (`--start-at`, `--start-after`) places the sources and exits. As a flag of the running connector it would stay
in a service file, and answer wrongly on the day that the origins are lost. `--skip-expired` can stay there, so what it
skips fails `check`.

Two connectors with different names can pass their own checks at the same moment, so the ledger refuses the second
name. It compares identity and the name's stem, which needs no new state and so covers the sources of 0.1.

## Unusable records

They travel in the write that moves the source past them, so no crash can lose or double one. A file beside the connector
dies with its container, and a dead-letter topic needs rights to produce and a transaction across two systems.

At the bound the partition could stop, or go on without copies. Stopping lets one bad producer make every row stale, while
Kafka still has the records. So it goes on, and one entry for each source counts them and names their range. That entry gets
a new id whenever it grows, so dismissing what was listed never drops what was not.

A replay is logged under the record's own offset. With no source, a warehouse's build that had understood the record would
get it a second time from the roll-forward.

## One partition with no broker

The consumer's `endOffsets` and `position` wait for every partition, and one timeout paused them all. The loop now asks
through the admin client, which has a future for each partition, and takes positions from the poll's own result.

Measured with two brokers as processes and three origins, on one machine that other work kept busy, so the times are noisy.
One record at a time went to the healthy partition, timed from its send until an origin's head moved:

| Connector | The other broker | Records | Median | Worst |
|---|---|---|---|---|
| a24d765 | Healthy | 76 | 45 ms | 552 ms |
| This one | Healthy | 114 | 30 ms | 72 ms |
| This one | Frozen for 19 s | 409 | 18 ms | 223 ms |
| This one | Killed | 423 | 17 ms | 219 ms |

The worst case is the 200 ms after which a question about the topic is put to a second broker. A one-off load of a million
increments took 15.3 s with a24d765 and 16.1 s with this one, in one run each.

## New partitions

The first fix was to set the consumer's `metadata.max.age.ms` to 500. Its test passed, but under a quota on the only broker the group
then rebalanced twice a second ("cached metadata has changed"), and each rebalance threw away what had been fetched. The
likely cause, not confirmed, is that a client whose only connection is throttled goes back to its bootstrap servers and
forgets its topics. The connector now compares the partition count itself, and subscribes again when it has grown.

## Logins, and the consumer protocol

OAUTHBEARER failed with "Failed to create new NetworkClient", for two reasons that lay deeper in the chain of causes. The archive
lacked jose4j, which no test could see, as the tests' broker brings it: `.ci/check-release` now tries a login from the archive. And Kafka 4 opens
no token URL that a system property does not list. That guards services which take properties from strangers. Here the file comes from whoever starts the
process, so the connector lists exactly what the file names, unless the property is already set.

Plug-ins go in a class loader of their own, by `--plugin`. A longer class path would not fit the start-up cache.

`group.protocol=consumer` was refused only because of the connector's own defaults for the session and the heartbeat. With the protocol forced on,
the 25 stories of `KafkaIngestTest`, `KafkaFirstStartTest` and `KafkaNightsTest` passed in one run. It is not the default, because the broker then sets how long a killed
connector's partitions wait: 45 s, against 6.
