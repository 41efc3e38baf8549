# Finding, stopping and undoing a bad writer

In a trial of 0.4.1, a service with its own certificate spoiled 200,000 rows. Its name showed nowhere, nothing could stop it alone, and undoing it took a program that guessed.
A build that zeroed every score was published as "20,000 changed". A writer within its rate filled every host while `check` said OK.

## Stopping

A block, a freeze and a limit of size are one record, `Restriction`, in a table's policy. So they share their command in the log, their routes, backups, and their copy to a standby.

| Choice | Instead of | Why |
|---|---|---|
| The ledger refuses as it applies a write or commits a build | The origin's port, or the leader's check | Only the log orders a block against writes that are under way. With no restriction, a write pays for one test of an empty list |
| A size is the rows' footprint, as `publish` reckons it | What an origin's allocator holds | That differs between origins and by their history, and a build could not be held to the same figure |
| The leader's check holds writes to the size | The ledger | Applying never reads a table. Rows are read only once a write's worst case no longer fits |
| A freeze takes erasures out of a request that holds many callers' writes | Refusing the request | An erasure would otherwise depend on what it happened to travel with |

## What a build does

Spelling out a packed row costs more than all else that a build does with it. So each partition tallies 24 KB of the rows that differ, or one in 256 if that is more, chosen by their keys' hashes.
A small build is counted exactly. The three kinds of ruin need over half of the rows, which a sample of at least 2,048 shows well. Tallies add up, so table servers send theirs with their other counts.

On tables of 1 GB, the tally's threads took this much of the origin's processor time for a publish, in one run on four shared cores. The target is under 5%.

| Build | Tally | Origin | Share |
|---|---|---|---|
| The first | 0.34 s | 19.6 s | 1.8% |
| A rewrite, and another | 0.37 s, 0.40 s | 16.3 s, 14.7 s | 2.3%, 2.7% |
| 5% changed, from whole files | 0.11 s | 12.1 s | 0.9% |

Counting each name fails for segments: there are too many, and a job that renames them nightly removes every one. Names are grouped by prefix, and a loss counts only if the row gains nothing in its place.

## The past

Snapshots are cut often and dropped soon, so the log alone could not give yesterday's row. Keeping every chain of a day would hold dozens of snapshots.
`Past` keeps one snapshot for each half day, and the versions in between as deltas on it.

A revert is a build of changed rows, and not a batch of writes. It is then atomic, has canaries and a rollback, and rolls forward over writes that come while it is made.
It replays only the writer's keys, three ways at once: as it was, without the writer, and without the writer where a later build is overridden too. Where the last two differ, the tag is named.

Reading every batch cost a key's history 325 ns a change, which would be 56 processor seconds for a day. With the log's index of keys, 43 million changes take 1.4 in all: see [the benchmarks](../docs/benchmarks.md#history-and-revert-in-050).
A revert of over 65,536 changes cannot use that index, and reads all the log since the snapshot. Its 68 to 107 processor seconds there have not been profiled.

## Wrong guesses

Most were found by `PastPropertyTest`, whose model was written from the rules and shares no code with the product.

| Guess | What happened |
|---|---|
| An earlier revert is a build like any other | A second revert brought the first writer's changes back, or called them contested. A version now records what its revert left out |
| A build acts at its cut | It acts where it is published. An overwrite in between hides the job's value, which is never stored, so that tag cannot be mended |
| A `put` touches every tag of its row | `--over-builds` then removed a tag that only a later build had added |
| A change's date is when it was saved | After a restore the log holds its time, so a revert found no change in its period. It now goes by the batch's time, and a lone origin's downtime begins an era |
| An increment never grows a row | A counter gains digits, and was refused at the limit |
| A new fault code is harmless | A `Writer` of 0.4.1 could not read the receipt |
| A counter keeps its name | Yesterday's dated counter vanishes from a good build |
| The table that is short of memory is the one to name | It is the one that grows |

## Open

- `PastPropertyTest -Dstories=200` fails its last story. A key's erasure stands, one writer increments it and is reverted, and another deletes it and is reverted.
  The second revert names the key as left alone, and the model names none. Neither would change that row. Which is right has not been settled.
- `benchmarks/undo.py` has not been run at its defaults, which are the targets' sizes: 10 GB and a day of log.
- A job whose cut is from before a bad writer's changes publishes over the reverted rows, which keep their reverted values until the next build. `publish` only says so.
- A revert that leaves rows to a build exits with 0.
- The past does not give way when table servers' disks fill, and a placed table can pass its limit by a second's writes.
- No committed test covers the new routes' roles under TLS, the dashboard's history in a browser, or a revert of a feed from a real broker. Each was run once on real processes, and was right.
