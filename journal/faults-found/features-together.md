# New features against each other

Tables, slices, expiry, small builds, the agent, Kafka's mappings and object storage were used from the manual, on real processes, by someone who wrote none of them.
The builds were 0a895418 and 01295949. Every cluster had one origin. The machine was overloaded, so nothing was timed.

## Found

| Fault | Why no test saw it | Now |
|---|---|---|
| `HTTL` and `HEXPIRETIME` sent -1 and -2 as `:/` and `:.`. `redis-cli` said `Bad integer value` | Jedis subtracts `'0'` from any byte, which undid the mistake | Mended. `RedisServerTest` compares the bytes |
| A set-aside record outlived its key's erasure, under the manual's own mapping. It holds `4711`, and the origins look for `user-4711` | Only an undecodable record was erased | The copy begins with the keys that the mapping makes. If it can make none, any erasure takes the copy. `KafkaFormatsTest` |
| A copying job, stamped by offsets, brought back an expired row with no tags. It held a removal, and lacked the earlier change that set the tag | The seam's property test has no deadlines | A reordered row with no tag left goes by the live table. `ExpiringBuildsTest` has the case and a seeded model |
| `"tags": "${attributes}"` set a record aside for one null, which the manual says is left out | Only nulls in a rule's own object were tried | Mended. `MappingTest` |
| Avro's and Protobuf's doubles were spelled `3.0` and `5.0E-4`, and Parquet's `3` and `0.0005`. A feed and a build gave one tag two values | Each format was tested alone | One spelling. `DecodersTest` |
| Three refusals gave the wrong cure: for another table's stamp, `export -o` with a folder, and `forget` for a host that was killed and came back with fewer tables | | Mended. `TableMistakesTest` |
| An agent whose shared folder was deleted said `live`, while new readers found no table | | Passed on to the work on the agent, and not run again here |
| An agent that took over a rolled-back version served it over HTTP before it took the rollback | | Not seen in one run of 01295949, which has a new rule for takeovers |
| `get --table spend` at a node of 0.3.0 answers from its one table. `write`, `publish` and `follow` are refused | | [Open](../../docs/known-issues.md). The commands could ask first, but nothing can guard an HTTP caller |

**Wrong guesses.** The first cure for empty rows asked only whether the log had made the row. The seeded model found two more shapes, in which only removals follow the build.
The second took any made row that the live table lacks for expired, though an earlier build may have dropped it. It broke `ErasedRowsTest` on the main branch. The rule now needs a deadline in sight, or a row made since the live version was built. Without either, the fault [remains](../../docs/known-issues.md).
The first cure for copies had a line end inside a tombstone's line of keys, so its replay deleted another key. It was on the main branch for 12 minutes, until a real broker showed it.
Keys could not go into the entry's message, which is cut at 300 characters. Dropping every mapped copy at any erasure would have left nothing to replay.

A job that drops an expired counter while it lacks one of its increments still starts a new window. That is the job's fault, and the manual now says which time to go by with offsets.
It also says now that an increment which is sent again after a restore can open a new window, and that `--all-tables` covers only the tables that the credentials reach.

## Held

| What was run | Result |
|---|---|
| Three seeded runs of 60, 45 and 35 steps on a named table, with 1,500 or 30,000 rows, small and wide. Steps were small and whole builds, rollbacks, changes of slice, and kills of the origin, agent and `follow`. Writes with deadlines of seconds, and erasures, went on throughout | 109 versions. The origin, exports, an agent, a slice and a standby equalled a model after each step. In two runs so did the Python reader and two watches |
| Folders of 0.3.0, opened as an origin, an agent and a slice. Then a small build on its cut, a rollback, an old copy of the origin's disk that lacked a table, `adopt --all-tables`, a restore from S3 with a newer list of erasures, and a drop while the agent was down | Every reader agreed with the origin, or said that it was cut off. The dropped key was in no file as plain text |
| `--changed-only` with offsets, an older cut, a held rollout, erased keys, a used `--id`, and twelve odd files | Right, or refused with the cause |
| A standby that copied increments after their window had closed, also across its restart; its primary's table dropped and made again | Equal; then stopped, and stale |
| A host at its cap with rows that had all expired | Behind, said so, and recovered from a fresh snapshot |
| Four erased keys under a chain and a killed agent, with a retention of 20 s | Not in the shared file or the folders as plain text a minute later. Compressed files were not unpacked |
| Credentials for one table, on 24 GET routes of an origin, a relay and two hosts | No row or name of another table |
| SeaweedFS: stamps, exports and backups, with odd names and a wrong secret | Right, or refused. `export -o x.gz` does not compress, and `publish` reads it all the same |
| Lists of erased keys given to the wrong table; a backup of 0.3.0 with `--as`; bare Avro with a `ttl` | Refused; restored; right |

## Not tried

Several origins, AWS itself, a real schema registry, Protobuf through a broker, deadlines in Parquet, the readers in Go and Java, wrong clocks, a full tmpfs, the way back to 0.3.0 with deadlines,
and grants between nodes.
