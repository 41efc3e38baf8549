# A newcomer's trial of 0.5.0

## The question

Can someone with only the package and its manual set up a cluster with TLS, publish from Spark, feed it from Kafka, read it, upgrade it and mend it?
A model that had read neither the source nor the journal tried, on commit 93f454c0d. The package lay outside any checkout.

Each cluster had three origins, two relays, a sidecar, an agent and an embedded Java bidder, as processes on three cores of a busy machine, on loopback with TLS.
Spark 4.1.2 wrote 100,000 users with five scalar columns, a list of segments and a list of 16 floats. Kafka 4.4.0 carried 300 JSON records a second, on skewed keys. The bidder wrote two counters in each write.
A Python model made every expected row from the inputs alone. Each check read every key through Java, Python's attached reader and the Redis protocol.

## What happened

| Step | Result |
|---|---|
| A new cluster, by the manual's commands | It worked at the first try |
| Rolling from 0.4.1 (6bf1838d) under load, then the connector and the bidder's library | All 100,033 rows were right. No write failed, and the slowest took 1.5 s. None of 1.7 million reads showed half a write, or a counter that went back |
| Spark's table, a second job's tags with `--merge`, and Kafka's lists | Right, but for the repeats below |
| A second writer made 1,672 bad sets, increments, removals, puts and deletes. The runbook's `history`, `writers block` and `revert` followed, with writes flowing | All 100,265 rows were right, but for the one whose record was set aside |
| A nightly build by offsets after that revert | The bad values stayed out. But 54 rows kept the revert's values in place of the job's newer ones, with no notice |

## What tripped

| Trip | Mend |
|---|---|
| A list that repeats an id, as `collect_list` makes, refused the whole build. From Kafka it set the record aside | A repeat counts once. Two values for one name are still refused |
| `--merge` could add a list's ids but never drop one, so a job could not replace yesterday's list without reading the table | `--replace PREFIX` |
| With the certificates that the manual made, a Java `Writer` was `(no name)`. `writers block '(no name)'` reported a block and stopped nothing, and `revert` found no change | Both take the name as it is listed. The block is refused with advice. The manual gives each service its own certificate |
| The notice of direct writes hid that of a revert, which is why the 54 rows had none | Such a build is now [refused](bad-writers.md) unless it is forced, and then gets both notices |
| `status` said "subscribers none, of the table default" in a healthy cluster | It points to the list of tables. `TableBackupsTest` had asserted the old line, and asserts the new one |
| Without `--table`, `history`, `versions` and `rollback` said that nothing was published | They name the table `default` |
| The manual's merge put the stamp in the job's output folder, which Spark refuses or empties | The manual and the help keep it apart, with `--stamp` |
| A connector with the role `write` exited at its first start, as it could not search the table | The manual gives it `write+read` |
| The manual did not say that the next whole build replaces merged tags, or how Java writes bytes | It does |
| The package's example bidder looked for the library in a checkout | `bin/release` points it at the package |

### Choices

A list could replace its prefix by itself, with no flag. That lost because Kafka often sets tags under the same prefix, so a job that meant to add would delete. JSON Lines has no lists to go by, either.

Repeats are found in the sort that already refused them, so a row without any pays one test. A set for each row would have cost every build.

A `Writer` could send a name of its own, which would also help clusters without TLS. That needs a new field on its connection, in a fleet that may still run 0.4.1, and is not built.

## With the mends

The package of 7a439707d ran the upgrade from 0.4.1 again, and the other steps on the upgraded cluster, with repeated ids from Spark and Kafka, and with `--replace`. Spark's whole table was only a dry run there, which matched the live table in every row.
All 100,286 rows were right in all three readers, after 128,280 records and 10,915 direct writes. Nothing was set aside, no write failed, and the slowest took 1.8 s.

A third run, on 6615e2099, ended with two nightly builds by offsets from Spark. One with new values was refused because of the revert. One with repeated ids was published with `--force=revert`, and gave both notices.
All 100,269 rows were right, after 64,800 records, 152 of them with repeats. No write failed, and the slowest took 0.4 s.

Not run: several machines, Avro or a schema registry, S3, systemd and Kubernetes. The scripts were thrown away.

## The manual

It had 62,000 words with the reference. Most of the cut was rules that stood on two or three pages, a table that repeated every command's help, and mechanisms that no user acts on.
The sentences that a newcomer could not follow used the project's own words before any page had defined them: "order", "hourly build", "the way on", "host", "level with the log".
