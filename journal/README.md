# The journal

Each file holds one design decision: the problem, the options with their figures, and the wrong guesses. Its figures belong to
the build that they were taken on. [The internals](../docs/internals/overview.md) describe today's product, and
[benchmarks](../docs/benchmarks.md) has today's figures.

[bugs/](bugs) has a file for each bug that was mended for 0.3.0, or that could not be: who found it, its cause, the fix and its cost.
[Changed tests](changed-tests.md) says which tests those fixes changed, and whether they are as strict.
[changed-tests/](changed-tests) lists the tests that were changed or removed for 0.4.0, and says whether each replacement is as strict.

## The origins' log

| Entry | Today |
|---|---|
| [A Raft of our own](consensus.md) | One state machine with a safe start, checked by a simulator and a Spin model. A sick leader is replaced in one term, though a choked one misses 250 ms. Ratis is an experiment |
| [Abandoned histories](abandoned-histories.md) | An answer from another history counts as none, and an origin that a majority contradicts empties itself |
| [Histories have names](histories.md) | Catalogs, batches and versions carry their epochs, and one function says whether two have forked |
| [Origins in three regions](three-regions.md) | Timeouts follow the least round trip, and the log crosses on 16 connections. A lost region costs about 1.5 s |
| [The harder target](harder-target.md) | Met with 1,000 hosts and small tables, at the second try and with more relays. At full size, the loss of every relay gives way first |
| [The targets at their real size](at-real-size.md) | No wrong answer with 1,000 hosts, a billion rows or 5,000 hosts. Most times miss, and losing every relay at 5,000 stops writes |
| [10 GB on 100 hosts](hundred-hosts.md) | The swarm keeps its pace. The upload and the build miss their times, and a second rewrite did not fit |
| [Where the time goes](where-the-time-goes.md) | 10 GB on 972 hosts takes 1.6 times the limit for most, who wait for the origins, and 2.7 for the last, which stage on one thread |
| [A thousand hosts](thousand-hosts.md) | A rewrite of 1 GB reaches the last in 33 s, against a limit of 13. The hosts' cores are the bottleneck, and the machines decide more than the code |
| [Adopting only what differs](adoption.md) | A snapshot states each chunk's digest, and a host makes the equal ones from its rows. It helps only a quiet table |
| [Changing the origins](members.md) | The members are in the log. A change of voters needs both majorities, as the safe start is unsafe without that |
| [Several tables in one Raft group](tables.md) | Each table has its own ledger, loops and links, and large entries go in pieces. A group for each is an experiment. The targets for idle tables are missed |
| [Table servers](table-servers.md) | A placed table has 16 parts, each on three servers that run the origin's own table code. Origins ask, and add the answers up |
| [One loop for the log](origin-loop.md) | Routing, Raft and light applying share a thread. Its beat of 4 ms is replaced |
| [The origin's speed](origin-speed.md) | Each origin rehearses a leader's code. Its beat and its patience are replaced |
| [Waiting only under load](waiting-under-load.md) | A token bucket whose gap doubles while that fills batches. What an origin really writes to disk |
| [The pace of commits](pace-of-commits.md) | Batches are as small as some host has a use for. Where a change's time goes, hop by hop |
| [What a change costs](cost-of-a-change.md) | The floor of sockets and syncs, each cut with its gain, and what stands in the way of the stream's targets |
| [The edge of a slot](edge-of-a-slot.md) | Why frames stuck on their timer, why a crowd left its relay, and a dictionary for each slice |
| [One frame for a connection](one-frame.md) | Busy tables share a packet, and a quiet one trusts the connection. What a frame costs a host and a relay |
| [Noticing a lost leader](notice-of-death.md) | A link that closes the moment that its process dies. A frozen leader still costs its silence |
| [The origin log](origin-log.md) | One batch an entry, and each member's own ticks, still hold. Its choice of Ratis is replaced |
| [Leader failover](leader-failover.md) | Release 0.1's cures, replaced by the new Raft and a writer's lines |
| [Cluster identity](cluster-identity.md) | The hello of every link carries the log id |
| [The ledger's time](ledger-time.md) | The leader's monotonic clock, stepping only to what a majority of wall clocks have reached |
| [The origins' tables](origin-tables.md) | The next version is staged beside the live one, from its snapshot, before the commit |
| [Stalls during a publish](origin-stalls.md) | Large files are deleted in steps, and the heap starts at 1 GiB |
| [Backup](backup.md) | Rows as JSON Lines with the cursors at their position, from the origins or a subscriber |
| [A captured state](captured-state.md) | An origin reads version and cursors in one step, and a manifest has the cursors that a trial of its commit leaves |
| [Object storage](object-storage.md) | A bucket is a read-only file system, and an object appears whole or not at all |
| [Points in backups](points-in-backups.md) | Stamps, backups and lists of erased keys name their history, and no clock compares them |
| [A source's attempts](source-attempts.md) | A refused record stays refused, in whatever write it comes, until the source raises `attempt` |
| [Assumptions](assumptions.md) | Seven faults that leave no evidence are stated as assumptions. A committer's `_SUCCESS` was the one new trace found |
| [Following](following.md) | One cluster copies another through its public export and log, so no node speaks an old wire |
| [Writers at a standby](writers-at-a-standby.md) | Numbers are copied, with a note of whether they are first-hand |
| [The way back](way-back.md) | A source in the old cluster stands for the writes that reach it only in a build |
| [Erasure](erasure.md) | Origins keep a list of keyed hashes, and a version takes those keys' rows from its base. No node keeps anything from before the origins' log |

## Writing

| Entry | Today |
|---|---|
| [The write path](write-path.md) | Refusals go through the log, and many callers share one number. Its pacing and connections are replaced |
| [A writer's lines](writer-lines.md) | A WebSocket to every origin. Gaps between requests have replaced its window of four |
| [Writing once](writing-once.md) | `close()` reports failures that nobody saw, and `write` keeps a bookmark in the ledger |
| [Named loads](named-loads.md) | The caller names a load, and a follower goes by recorded identity or asks. The tests of likeness are gone |
| [Bad writers](bad-writers.md) | One record for blocks, freezes and limits. A day of chains is kept, and a revert is a build of changed rows |
| [Wide rows](wide-rows.md) | Each writer has its own queue of checks, and a write rewrites a row once. Large rows have since been [split into pages](compact-rows.md#pages) |
| [Kafka formats](kafka-formats.md) | Every decoder gives JSON, and a mapping is a change with fields named in it |
| [The Kafka connector](kafka-connector.md) | Sources carry an identity and a generation. A doubtful start exits, and unusable records are kept at the origins. The consumer protocol works, but is not the default |

## The stream

| Entry | Today |
|---|---|
| [Frames](batching.md) | Every parent sends with the first batch of each 20 ms of the log's clock, so a change waits once. Shorter slots cost every subscriber processor time |
| [A relay's cost](relay-cost.md) | Fewer frames come in, and its compiler runs at nice 10. It still costs more than in 0.1, and 2,000 children a core is missed |
| [Losing every relay](losing-every-relay.md) | An origin counts the hosts of all its tables together, and bounds what those in line cost it |
| [Shedding before sickness](shedding-before-sickness.md) | Hosts give way to Raft's round trips, and for a while the link is not blamed |
| [No relay left](no-relay-left.md) | Origins admit by measured delay; the rest fetch from subscribers, against an origin's hashes |
| [Failover](failover.md) | A relay takes three full feeds; a subscriber asks both standbys when a frame is late. One pure function chooses parents |
| [The stream's bytes](stream-bytes.md) | Frames are coded with a dictionary learnt from the log, at zstd's level 1. That is about 100 KB/s, the target |
| [The log by group](log-by-group.md) | The chain covers a hash tree of the groups, so a slice is sent only its own changes, with a proof |
| [The field code](field-code.md) | It halves the rig's changes, but saves under a fifth on real data, or loses. Frames keep zstd |
| [An emptied origin's copy of the log](old-log.md) | It keeps many pieces on their way from all its peers, and serves before it has the older log if a majority has that |
| [Catching up](catch-up.md) | A child goes live first and fills in behind. Long gaps travel as sealed log, through the swarm, and a backlog in small parts |
| [Ticks across clocks](staleness.md) | The offset between two clocks is bounded on one side, so staleness errs only upwards |
| [A feed's lag](feed-lag.md) | Feeds prove their lag with a token, and ticks carry it to every read |
| [The fleet's status](fleet-status.md) | Any origin answers, with upper bounds. Two processes under one name are both counted, and a host's SIGTERM takes its subscriber out of the count |
| [What a resting fleet costs](cost-of-a-fleet.md) | Reports that say nothing new travel as heartbeats, and an origin passes over the hosts that are steady |

## Tables on their way

| Entry | Today |
|---|---|
| [The seam](seam.md) | A build is stamped with a cut or with offsets, and the origin rolls it forward |
| [The seam audit](seam-audit.md) | The build is searched for logged changes, and the likely wrong stamps are tried. Small errors can pass |
| [Publishing speed](publish-speed.md) | The upload is compact and leaves out known rows, and the snapshot is copied once while it is built. Rows stay packed, which does not pay with many names |
| [What a build costs](build-cost.md) | Only the needed changes are decoded, offsets have an index, and rows stay packed. The command is no faster, and the length of the log still counts |
| [Builds divided among table servers](divided-builds.md) | Each group is built by one of its servers, and the origin only adds up, audits and commits. Copying the result often takes longer than building it |
| [The audit on table servers](audit-on-table-servers.md) | Which scenarios were played, and the cause of each failure: two faults in the product, four in the audit, and too few cores |
| [Builds and rollbacks over a long log](long-log.md) | The version before is rolled forward in the background, an index finds a few keys' changes, and larger chunks list their names less often. A billion changes gave right rows |
| [Versions as chains](chains.md) | A small build commits by its delta, checked by a digest from its whole rows. A rollback shares the chain that it restores |
| [A refresh at 10 GB](refresh-at-ten-gigabytes.md) | Each stage against its floor. Every thread reads the file, and the writer does less for each staged row. An origin loads while Raft catches up. Restarts still miss |
| [What slows a change during a refresh](changes-in-a-refresh.md) | Large syncs, zstd holding up safepoints, a delta that fills a link, and a relay's collections. The quiet table just keeps its 100 ms, and 1.5 times is still missed |
| [The manual's length](manual-length.md) | Rare cases moved from the reference to the internals. The aim of 55,000 words is missed |
| [Lists, merges and an embedded host's port](lists-and-merges.md) | A column's type says what a list becomes. A merge is a join in the command, and costs an export |
| [Files from other tools](table-files.md) | A file that could be read in two ways is refused. One page reader takes every Parquet encoding |
| [Whole rows or tag edits](delta-form.md) | A delta holds an edit where that saves a quarter of the row |
| [Who chooses a chunk](chunk-choice.md) | Peers pull, rarest first. Assigned paths are an experiment |
| [The swarm](swarm.md) | Requests wait in the program and not on the link, and each zone draws about one copy |
| [Regions](regions.md) | About one copy crosses, to two relays, over many connections |
| [Rollouts](rollout.md) | Canaries, then waves, which stage ahead of their turn |

## In a subscriber

| Entry | Today |
|---|---|
| [The store](store.md) | Mutable rows outside the heap. Mapped files under an overlay are an experiment |
| [Attached readers in C, Go and Python](readers-in-c.md) | One C library hands out checked copies. The others bind to it |
| [Small rows](small-rows.md) | They lie in buckets under the index. A short header is faster, but takes 52 bytes for 38 against 46 |
| [Batched reads](batched-reads.md) | 1.2 times the rate, and 2.1 in batches. Both miss their targets |
| [Two thousand kills of an agent](killed-agents.md) | A host that has missed versions takes their deltas in one step, and a stage waits for garbage to be freed |
| [Scans by attached readers](attached-scans.md) | The agent holds the state, and sends it over a Unix socket |
| [The shared file](shared-file.md) | Blocks hold distances, the file has no holes, and a successor counts as already serving |
| [Compact rows](compact-rows.md) | Names as ids, numbers as bits, and a digest that is worked out from both. Whole rows as text and a restart miss their targets |
| [Deadlines in rows](deadlines-in-rows.md) | A deadline is part of the canonical tag, and is packed as a number. Only changes that can empty a row drop the expired tags that they do not name |
| [Expiry in the log](expiry-in-the-log.md) | A sweep is a change with a position. No horizons are stored: a build takes each live row that reads the same |
| [Lookups](lookups.md) | Two cache misses bound a lookup, so it is not twice as fast as a hash map. Measured before compact rows |
| [One verdict on a version](version-verdict.md) | The catalog states each version's state, and one pure function says whether a host may serve it |
| [One staging mechanism](replica.md) | First load, restart, refresh, reload and repair share one path, on origins too |
| [Loading](loading.md) | Workers unpack and hash, and the stream's thread places rows in slices |
| [What a load costs a host](cost-of-a-load.md) | Its processor by thread, four small savings, a budget that sees idle cores, and the flags that did not help |
| [Restarts and the cap](subscriber-recovery.md) | A note on disk keeps a restart from serving an earlier version, and it reads its old log before it takes a new one. A table at its cap recovers from a smaller snapshot |
| [Who gets the processor](scheduling.md) | One budget for a subscriber's background work, nice 10 for a server's, and short turns for the stream. The rests are gone |
| [A rollback is a switch](rollback-switch.md) | The version before stays staged for an hour. Keeping only its replaced rows lost |
| [Staging at any rate](staging-at-rate.md) | Workers do the work, the budget follows the host, and a replay keeps twice the log's pace |
| [Starting a host](starting-a-host.md) | Checkpoints are images of memory, and the log is sorted by shard and replayed while the table loads. A crash's aim is met. That of a planned reboot is met only for small rows, and that of a cold host only while the log is short |
| [Applying on several cores](parallel-apply.md) | Workers prepare rows for one writer, which never waits. Checkpoints go by measured cost |
| [A subscriber's CPU](subscriber-cpu.md) | The cost is by the wake-up. A delta's edits are staged as changes, and checkpoints stay packed. The target of 3% of a core is missed |
| [A growing subscriber](subscriber-growth.md) | No leak was found under churn. One report of 192 MB more is not explained |

## Every process

| Entry | Today |
|---|---|
| [The transport](transport.md) | Netty for links and HTTP, one port for all planes, and start-up caches |
| [Numbered fields](numbered-fields.md) | The wire format of Protocol Buffers, and named features, so that a release can roll through a fleet |
| [Heaps](heap.md) | Each follows what is live, with no fixed size |
| [A budget for each port](port-budgets.md) | A caller's share may grow only while a quarter of its size stays free |
| [Security](security.md) | Mutual TLS with one kind of credential, judged by role |
| [Timing every command](command-speed.md) | A short command takes about as long as the JVM's start. Measured on 0.1 |
| [Timing them again](command-speed-0.4.md) | Large writes and dumps are slower than in 0.1. Object storage was bound by the test's own server |
| [Deployment](deployment.md) | The manifests allow for the worst ordinary rows and for tainted nodes. A moved origin needs its peers restarted, and the Redis port calls itself a master |
| [Packages of one job](packages.md) | `core` and `publish` split at narrow seams. Most of the store stays together |

## Rules that replaced guesses in 0.5.0

| Entry | Today |
|---|---|
| [Guesses become refusals](guesses-become-refusals.md) | A job states its time, its count of rows and its leader epochs, or is refused where they decide the table |
| [Expiry at the seam](expiry-at-the-seam.md) | Dropping an expired tag is no edit, and a counter is exact or the build asks. A model test holds both |
| [Open counters in the audit](open-counters-in-the-audit.md) | Which counters with deadlines the audit can use, and a hot row that stalled it |
| [Direct writes and offsets](direct-writes-and-offsets.md) | What a direct write holds back from a job by offsets, and how it is given up |
| [Typed positions](typed-positions.md) | When a bare position needs its cut, and one word of `--force` for each check |
| [Exact sums](exact-sums.md) | An increment that meets a decimal adds to it, and says so in the log |
| [Folders with a commit log](folders-with-a-commit-log.md) | Each mark is looked for as far up as it governs |
| [Kafka's elections](kafka-elections.md) | Which elections put a stamp in doubt, and who confirms a leader |
| [Timestamps' spellings](timestamp-spellings.md) | An Avro timestamp's number is kept off a Parquet timestamp's text |
| [`write` forgets nothing silently](write-forgets-nothing-silently.md) | Every eviction leaves a hash, and late lines in old rotated files ask |
| [Origins never choose](origins-never-choose.md) | An origin has one address, waits rather than heals from another history, and does not grow from one |
| [Doubtful time](doubtful-time.md) | Tables with deadlines wait until someone vouches for the clock |
| [Resent increments](resent-increments.md) | A restored log holds its time, and the leader ends counters' windows |
| [Orders need tickets](orders-need-tickets.md) | Harmful HTTP orders get 428, and subscribers' certificates need a name |
| [A takeover is final](takeover-is-final.md) | The leader declines copies after a takeover, with no feature |
| [Recovery refuses](recovery-refuses.md) | Why `restore` needs `--erasures`, and `adopt` needs `--give-up` |
| [A backlog is judged where it is saved](screened-at-the-commit.md) | The ledger sends back a feed's write that an erasure has overtaken |
| [The oldest release](oldest-release.md) | Older nodes shut themselves out, and a new cluster has every feature before it is ready |
| [One state for a table](table-state.md) | A host's table has nine states, with their transitions listed |
| [A rewrite in one table's memory](draining.md) | Hosts drain under permits. A switch in steps is an experiment |
| [One budget of heap](heap-budget.md) | A table of shares by role. An origin's add up above 2 GiB |
| [A stage on a busy stream](stage-at-rate.md) | Its share follows the stream's, and checkpoints wait. One core ends a rewrite at 100,000 changes a second, narrowly |

## Checking and measuring

| Entry | Today |
|---|---|
| [Measuring from outside](measuring.md) | The rig judges only by what clients sent and got back |
| [One queue for all tests](ci.md) | Test classes of all modules share one queue of JVMs, and lint, the audit and the release run beside it |
| [The cost of named histories](cost-of-named-histories.md) | The worst second of a run with a lost leader is about 20 ms longer than in 0.3.0 |
| [The simulator](simulator.md) | The product's origins, relays and subscribers run on one seeded queue of events. HTTP and a table's build are stand-ins |
| [Ninety minutes of builds and faults](soak.md) | One process of each role is never ended, and what it uses is sampled |
| [The record check](record-check.md) | Every kind of client and fault runs at once, and a model judges the record. Its finds are listed there |
| [Features against each other](features-together.md) | What an independent reader tried on real processes and found, and the tally of earlier bug hunts' scripts |
| [The last independent test](last-independent-test.md) | Long logs, drains, merges and lost relays on real processes, and four ways in which a revert was silently wrong |
| [The review's fault scripts](finds.md) | Three of their 141 cases need a one-line change for 0.4.0. The rest hold |
| [Benchmarks of 0.1](benchmarks-0.1.md) | The figures at a24d765, with 1,001 subscribers and the peers |
| [Benchmarks of 0.2.0 and 0.3.0](benchmarks-0.2.md) | Their freshness and cost, the peers, sick origins, and rows |
| [Benchmarks of 0.4.0](benchmarks-0.4.md) | Its figures, beside 0.3.0 and the peers |
| [The baseline](baseline.md) | The first build that passed every check, and comparisons with it |
| [A thousand on one machine](crowd.md) | They fit in its memory and answer rightly, but do not fit in its cores |
| [Separate machines](separate-machines.md) | Faults and fleets on a real network. Relay faults became worse than in 0.1, and then better |
| [Five thousand](five-thousand.md) | 5,000 subscribers passed every check at the second try. A table of 10 GB misses its times, and leaders still hand over needlessly |
| [Beside Kafka and Valkey](peers.md) | Tidemark is the freshest with its leader lost. Valkey is twice as fresh otherwise |
| [Several tables on a host](tables-on-a-host.md) | They share threads and budgets. Each claims memory that no other can take, and only a recorded drop deletes one |
| [Watching rows](watching.md) | The writer copies packed rows into a queue. Whatever cannot be told row by row is found by comparing two scans |
| [Slices](slices.md) | Rows are filtered in the store, digests are split only where held slices end, and a wider slice is a repair |
| [A secure cluster](secure-cluster-trial.md) | A trial of the first release from its manual alone |
| [A bidder from the manual](bidder-trial.md) | No read was wrong, but backups and recovery broke where the default table was unused |
| [A newcomer's trial](newcomer-trial.md) | Spark, Kafka, an upgrade and a revert gave right rows. Repeated ids, lists that could not be replaced and writers with no name tripped it |

## Faults found

These list what went wrong, why, and what was done about it.

| Found in | Entries |
|---|---|
| A part | [The origin log](faults-found/origin.md), [control](faults-found/control.md), [publishing](faults-found/publish.md), [the stream](faults-found/stream.md), [bulk](faults-found/bulk.md), [the replica](faults-found/replica.md), [the store](faults-found/store.md), [the write command](faults-found/write.md) |
| Runs of real processes | [The rig](faults-found/rig.md), [backups and stamps](faults-found/backups-and-stamps.md), [the verdict on a version](faults-found/verdict.md), [data going in and out](faults-found/in-and-out.md), [new features against each other](faults-found/features-together.md) |
| Checks that share no code with the product | [First](faults-found/independent-check.md), [second](faults-found/second-check.md), [third](faults-found/third-check.md), [fourth](faults-found/fourth-check.md), [fifth](faults-found/fifth-check.md), [sixth](faults-found/sixth-check.md), [histories](faults-found/histories.md), [members and outages](faults-found/members-and-outages.md), [tables together](faults-found/tables-together.md), [0.4.0](faults-found/release-0.4.0-check.md) |
