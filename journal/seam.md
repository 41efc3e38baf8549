# The seam between a nightly build and the log

## The problem

A build takes hours while changes keep arriving. Replaying too little of the log onto it loses changes.
Replaying too much applies them twice, which set and remove forgive and increments do not. So the replay has
to start exactly where the build's knowledge ends, and the build is made by a job outside this system.

## How others close it

| System | Seam | Why it does not carry over | Read in |
|---|---|---|---|
| Venice | A new batch version replays the real-time buffer from a wall-clock rewind, by default a day before the end of the push | It overlaps on purpose, which a counter cannot survive. A job that read further back than the rewind leaves a gap | linkedin/venice: `BufferReplayPolicy`, `HybridStoreConfigImpl` |
| Debezium | Each chunk of a table is read between two marks in the log. A row that the log touches between them is dropped from the chunk | The log's row must be able to replace the chunk's, so it needs row images. An image from yesterday's table would undo tonight's corrections | debezium/debezium-design-documents: `DDD-3.md` |
| LiteFS | The primary sends a snapshot of its own database, then transactions from that position | Exact, because the owner of the log makes the snapshot | superfly/litefs: `docs/ARCHITECTURE.md` |
| Hollow | One producer makes every state, and validates it before announcing it | There is no second stream to join | Netflix/hollow: `docs/index.md`, `docs/validation.md` |

The exact one has the log's owner make the snapshot, and the others rely on overlap being harmless.

## What we do

The job says what it read: a position that we gave it (`cut`), or an offset for each source. Both become one
predicate, `Stamp.lacks(change)`. The origin applies the changes for which it holds, in log order, up to a
recent position Q. From there on the build is an ordinary snapshot at one position.

Rolling forward at the origin, once, keeps offsets out of subscribers: a warehouse's state is no prefix of the
log, and no subscriber could serve it as one. It also spares each subscriber the hours of replay.

Four things are the same step with another predicate, and share `RollForward`:

| Rows | Lack |
|---|---|
| An upload | What its stamp says |
| A scan of a version in service, as the base of a delta | Changes after the scan |
| An old version's snapshot, for a rollback | Changes after the snapshot |
| A snapshot, for an export | Changes after the snapshot, up to the cut |

## Decisions along the way

- **Q is the head after the scans have begun**, not the position of a scan. A rollback needs deltas from several
  versions, whose scans stand at different positions, and a table may lag the stamp. Rolling the bases forward
  too removes both waits.
- **Any origin builds.** The first plan sent uploads to the leader. Nothing in a build needs the leader, so an
  election does not interrupt one. The command [prefers a follower](publish-speed.md#sparing-the-stream).
- **A cut pins a snapshot**, not only the log. Otherwise the daytime snapshot that replaces it makes
  `export --at` impossible within hours.
- **The publish lives on one open request.** A lease would have left a killed publisher's spill on disk until it
  expired. With the open request, the kernel reports the death.
- **A source missing from the offsets is refused.** Reading it as "nothing in the build" would replay all of it
  after a typing mistake.
- **Offsets are found by reading back from the head** until each lagging source is seen at or before its offset.
  An index would be quicker, but this costs about what the replay of the same stretch does.

## Telling a gap from a loss

The first rule took every offset for a change. It refused a right stamp when a source's retained changes began more than
one offset past it, as after a transaction marker, and it refused the default `--at 0` once any log had aged out.

| Option | Verdict |
|---|---|
| The ledger keeps each source's offset at every position that could become the log's start | Grows with the writes, and is in every Raft snapshot |
| The same at coarse steps | Still refuses right stamps within a step of the edge |
| The leader reads what it is about to drop, and commits the last offsets | Exact, but trimming would then decode the whole log |
| Each write in the log says how far back its source's previous change lies (`Write.gap`) | Chosen. Exact, for a varint a write, usually one byte |

The ledger also keeps each source's latest change, for one that has none left in the log. Changes with no source are
one more such axis, so `--at 0` no longer reads the whole log when there are none. The price is that a wrong
`--at` beside offsets is now refused after the upload, not before it. `RetentionEdgeTest` checks 3,000 random logs and
stamps: each is refused exactly when a change that it lacks is gone.

## A topic that is created anew

The connector noticed one only if a partition was shorter than its saved offset, and otherwise skipped records in silence.
A source now keeps its topic's id, and the ledger refuses another. That alone is not enough, because a running consumer
follows a name: the connector asks Kafka for the id after each poll and before saving what it read. It also checks
all of the topic's sources before its first write, or a partition that only the new topic has would be saved under the old
name and again under the new. Putting the id in the source's name would have been simpler, but it would replay a
re-created topic without asking, and every build's offsets would need the id.

## Evidence

`SeamPropertyTest` plays four nights on 30 rows, three quarters of whose changes are increments. Stamps fall anywhere,
also inside batches, or are uneven offsets of three sources; changes arrive during the build; some nights are
rollbacks. Each snapshot, export, and delta staged in the real store must equal a model in plain maps.
Seeds 100 to 249 passed (`-Dseed=100 -Dseeds=150`); the suite runs 12.

On real processes, a build whose cut was 5.1 million changes old was published with counters still flowing. Both
subscribers' final tables, and 6,137 sampled reads, equalled the rig's model. The audit confirmed the stamp. The publish took
32 s with all processes confined to three cores of a busy machine: 10 s to spill the log and 14 s to build. A second run, after the upload
and the spill were rewritten, checked 5,298,600 changes, 6,173 reads and both tables; its publish took 39 s on four contended cores.

```sh
bin/rig fleet --subscribers 2 --relays 1 --rows 100000 --full-jvms \
  --script build,publish,steady:3s,build:10,burst:20000:255s,level,publish,steady:5s
```

`WarehouseNightsTest` runs three origins, a relay, three subscribers and two connectors as processes, with a real broker
in the test's own. Records flow to 16 partitions, each adding to a shared hot counter and setting a tag. Each connector is killed
within four seconds of starting to read. Each of three nights publishes a build with uneven offsets, one partition level and one
wholly missing. The model is worked out from what the producer sent. On four cores of a machine at load 80:

| Seed | Records | Kills | Greatest lag | Changes saved during each publish | Tables equal to the model |
|---|---|---|---|---|---|
| 7999647721018 | 96,340 | 22 | 8,459 | 19,814; 6,026; 20,860 | 9 of 9 |
| 8118341150615 | 114,820 | 22 | 17,420 | 33,066; 22,610; 17,124 | 9 of 9 |
| 8261277678089 | 104,040 | 24 | 12,695 | 0; 17,850; 19,108 | 9 of 9 |

The producer ran throughout, but in one publish no connector saved anything. The last two runs also halved one partition's offset each
night, and the audit refused all six, naming that partition. It refused none of the nine right stamps, but confirmed none either: all
were `could_not_tell`, [because of the missing partition](seam-audit.md#offsets). After that fix, seed 13859955821448 (146,560 records,
35 kills, a greatest lag of 17,861) gave 9 equal tables, 3 confirmed stamps and 3 refused ones.

`BadNightsTest`, one run, with the origins as processes:

| Story | What happened |
|---|---|
| `--hold` | One of three subscribers switched, and still only one four seconds later. `resume` finished it |
| A rollback after deletes and increments before, during and after the bad rollout | All three tables equalled the model |
| The canary vetoes, among six embedded subscribers | None served the build |
| The canary accepts and the next wave vetoes | Only the canary served it, and all six ended on the good table with the later writes |
| The leader is killed 0.8 s into a publish of 400,000 rows that it took | The command started again on another origin and published once. Both tables equalled the model |
| The same, now that followers take publishes: once the leader is killed, once the follower that took it | One version each time, and both tables equalled the model |

```sh
bin/test -pl cli -am -Dlong=true -Dtest='*NightsTest'
```
