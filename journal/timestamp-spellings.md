# One spelling for a timestamp

An Avro timestamp is saved as its number, and a Parquet one as text. A tag that had both changed its form with each record and each build.
[Four refusals were weighed before](bugs/feed-and-build-spell-a-timestamp-differently.md), and each stopped feeds that were right. The missing fact was which tags a build has as timestamps.

Now `publish` reads that from the footers, and a source's write names the tags that it sets to a timestamp's number. The ledger refuses whichever comes second. `${at:iso}` gives a feed the build's spelling.

| Option | Why not |
|---|---|
| The connector reads the version's columns and checks by itself | A write can pass between its look and a commit |
| `publish` looks for numbers in the log | The same race, and it cannot tell a timestamp from any other number |
| Write text wherever the build has text | One mapping would spell by the cluster's past |
| Keep the type beside the decoded record, not in it | A copy that is set aside would lose its unit, and a replay could not use `:iso` |

The columns are in the ledger, and not in a backup or a standby's copy. They were unknown there until the next build, as after the upgrade.
So before a tag takes its first number, an origin reads the stored version until it meets a timestamp as text there, or 10,000 other values. A search for each tag stalled a feed with thousands of names, so one pass over the whole version now answers for all. A rare tag waits for its end, which was not timed on a large table. Carrying the columns in backups and copies would have left the upgrade, and builds that give strings.
Looking only at the rows that a write touches would have let new rows take numbers. A JSON or Protobuf number has no type to tell.

`KafkaTimestampsTest` has both orders, both ways on, and a rollback.
