# A bidder built from the manual

A model that had not written Tidemark built a bidder from the archive of 0.4.0 and its manual. It read no source of the system until the bidder worked.

## What was run

Everything ran on three busy cores, on loopback, so nothing here is a timing.

- Three origins, two relays, sidecars and an agent held `users`, `campaigns` and `spend`.
- Kafka 4.4.0 carried Avro, with a mock schema registry. Segments expired after 30 days. Each impression counted towards a frequency cap in `users` and a budget in `spend`.
- DuckDB wrote builds of 200,000 rows as Parquet. SeaweedFS held them, the stamps and the backups.
- A Python bidder read through the agent 20 times a second, and watched the campaigns. It reported any counter that went back, and any watch event that disagreed with a view.
  A C program, the three readers' examples and the Java example, embedded and attached, each read rows.
- After each group of faults, every cap and budget was compared with sums over the records that had been sent.

| Task | Killed during it | Result |
|---|---|---|
| A small build, and its rollback | A connector, and the agent | All 40,000 impressions counted once |
| A build stamped with offsets | The command, an origin, the agent and a connector. Then all origins, the broker and the agent at once | The size check rightly rejected it, and it was then forced. All 80,000 counted once. An erased user stayed out |
| A rollback | All origins and the agent | It exited with 1, and changed nothing |
| A backup to S3 | The command. In another run, the store | `restore` rejected both as partial |
| A restore from a subscriber | The command | It finished when run again. All 50,000 counted once |
| A restore from S3, with a newer list of erased keys, from the mended archive | An origin | All 17,000 counted once |

The bidder saw no wrong answer. Its version or position went back only at `adopt`, as the guarantees allow.

Twelve odd Avro records had null keys, truncated bodies, trailing bytes, an unknown schema, a tombstone and the like. Eight were set aside with their reasons, three were saved, and one matched no rule.

183 variants of a CSV build, a JSON Lines build, a stamp, a mapping and a file of changes were saved as editors and spreadsheets save them. None crashed a command.
Each gave the same rows, was rejected with a reason, or differed in a row or value that the variant had changed. A date typed another way stays as typed, because values are bytes.

The upgrade from 0.3.0 was followed side by side and in place, with a connector, a followed file, named and unnamed loads, a named writer, an erased key and an old stamp. Every counter was exact. The way back was not tried.

## Faults

| What happened | Cause | Now | Test |
|---|---|---|---|
| The backup before the upgrade had no rows. It exited with 0, and passed `restore --dry-run` | The manual's `backup --all-tables` is a new command. Origins of 0.3.0 send no version with their cursors, and the missing field read as 0, which means no version | It is refused, and says to use that release's command. So is a backup of no tables, which a 0.3.0 subscriber gave | `TableBackupsTest` |
| After a recovery, every `backup --all-tables` and erasure with `write --all-tables` failed, while `check` said OK | The unused table `default` still awaited a restore. Nothing ended that wait, and `check` skipped unused tables | Restoring a table that had no version ends its wait. `check` reports every table that waits | `NamedTablesRecoveryTest` |
| The manual's `restore --erasures FULL_BACKUP` said that `erasures.bin` was missing | A table that never erased a key has no list, and one such table failed the whole set | A backup that records no erasure in the same log needs no list. A list that is really missing is still an error | `NamedTablesRecoveryTest` |
| A budget mapped to `spent:${day}` was counted under `spent:20826`, where no bidder would look | An Avro date was decoded as its number of days | It is `2027-01-08`, as from Parquet | `DecodersTest` |
| The C, Go and Python examples failed against the manual's agent | They read only `default` | They take a table | `.ci/check-release` |

Most have one root. Each feature was right for the table `default`, or for named tables beside it, and the manual's own cluster leaves `default` unused.

Two other mends were considered:

- The new command could back up 0.3.0, by taking the version from a cut as `follow` does. That release's own command already works, so the code would serve only old nodes.
- Restoring a subscriber's tables could open `default` too. But a subscriber's backup cannot show that `default` was unused, and an opened table refuses its real backup. So the operator restores it, and `check` says so until then.

## Where the manual or a message tripped the reader

| Trip | Now |
|---|---|
| The README did not say how to build the archive | It does |
| The archive lacked the Java library and `examples/bidder`, which its manual uses | It has both, and is 70 MB instead of 60 |
| "Connectors and writers can keep running" in a recovery. Every connector of a named table exited while that table was missing | The steps say to restart them. Waiting instead would hide a dropped or mistyped table |
| `backup --only-erasures`, as the manual gave it, took only `default` | The manual adds `--all-tables` |
| "Wait until `sources` shows that the connectors have caught up", but it shows no lag | The step uses `check` |
| The first build stamped with offsets after a restore needed `--force=former`, which the steps did not mention | They link to the rule |
| "Link with `-ltidemark`" found neither the header nor, later, the library | The page gives a whole command |
| In Python, `view.get` takes text, but `row.get("cap:42")` finds nothing, so a cap would never apply | The example reads `b"cap:42"` |
| The example's README started its agent with no `--origin`, after stopping the cluster | It has commands that run in order |
| Nothing in the Kafka page showed an increment, or one topic feeding two tables | It shows both |
| A stamp takes next offsets, and `sources` prints last offsets. "Every partition" meant those of every topic | Both are said |
| `set-aside dismiss 1`, where ids have 13 digits | It says `ID` |
| Floating point from Kafka is "the same as from Parquet", but NaN is saved from one and rejected from the other | The exception is listed |
| `local up` on a stopped cluster of six nodes "starts that cluster again" as nine | The reference says to repeat the flags |
| Avro without `--schema-registry` gave `Illegal character (CTRL-CHAR, code 0)` | It names the flag. `DecodersTest` |
| A deletion in a build without `--changed-only` was only an "unexpected field" | It names the flag. `SmallBuildsTest` |
| With `--table` forgotten: "There are no sources" and "no table has been published yet" | They and `set-aside` name `default`. `ForgottenTableTest` |
| `--help` described `--start-after` as "The same", before the flag that it meant | It names that flag |
| The way back from an upgrade, and the table for 0.2.0, each took several readings | They moved to the reference, since few readers need them |

## Left as they were

- With `--mapping` forgotten, a record has `no op`, and the message does not name the flag.
- `check` advises `restore --table campaigns` when three tables wait.
- Commands still say "former log", "passed over", "level with" and "proved", which a reader who knows Kafka must read twice.
- With three idle connectors, one five-second sample showed the origins at 0.8 cores and the connectors at 0.5. The likely cause is each feed's proof every 50 ms. It was not profiled.
