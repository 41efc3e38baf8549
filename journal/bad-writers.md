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

Reading every batch cost a key's history 325 ns a change, which would be 56 processor seconds for a day. With the log's index of keys, 43 million changes take 1.4 in all: see [the benchmarks](../docs/benchmarks.md#history-and-revert).
A revert of over 65,536 changes cannot use that index, and reads all the log since the snapshot. On 1 GB with 10 million changes, its profile has no one hot spot. The origin's samples were 27% recording the build's edits, 26% replaying and comparing the keys, and 14% sifting the log. Nothing was changed for speed.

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
| The product was wrong in story 199 | [The model was](changed-tests/past-model.md): it counted as taken back what a revert had named and left |
| A version with no job's stamp hides nothing | After a rollback to a version older than the past, or a standby's reload, a revert silently gave the replaced build's value. An independent test found both. Every overwrite before such a version is now named |
| A contested row has a tag to name | In a table of bare keys it has none, and a revert said that nothing differed. Nor has it where the writer wrote the old value again, over the job's. The model had the same gaps. Both now name the row |
| A counter keeps its name | Yesterday's dated counter vanishes from a good build |
| The table that is short of memory is the one to name | It is the one that grows |

## A job that runs across a revert

A job reads a cut, a writer spoils a tag, a revert restores it, and the job publishes. The log puts the bad value over the job's, and the revert, as a later build, puts the old value over that.
Without the writer the row would have the job's value. So it was a wrong row, with only a note. A job by offsets that never reads direct writes met it every night until the log dropped them.

| Option | Verdict |
|---|---|
| Roll the build forward without the reverted changes | Exact only if the job holds none of them, and a bad writer that runs for hours spans a cut. Counters, bare rows and crossed changes all replay the log, and each would need the filter. Not built |
| Refuse only where the job changed such a tag | That needs the rows as the job read them, which a later version no longer gives. Not built |
| Refuse where a kept revert undoes changes that the build lacks | Chosen. `--force=revert` accepts the revert's values. It also refuses a job that only copies those rows |

A nightly job by offsets is refused only for tags that it has, or rows that a bad `put` or `delete` replaced. The first version missed the latter, which a second reader found.
That version went by the revert's edits, so it also missed a bad write of the value that a tag already had. The check now goes by the reverted changes in the log, and a revert that changes no row still makes a version, as its record.

## The limit of a placed table

The leader forgets a write's growth once the furthest server of each part shows it, but took the size from each part's first server. One that stood still gave an old size for up to 3 s.
With one of three servers paused, 3,600 rows of 1 KB got in where 3,200 did without. The size now comes from the furthest server, and both runs saved 3,000 (`restrictions.py paused_server --placed`, once each).

## Open

- `benchmarks/undo.py` has not been run at its defaults, which are the targets' sizes. A revert reads the whole snapshot and the log since, so its time at 10 GB does not follow from the smaller runs.
- The past does not give way when table servers' disks fill.
- No committed test covers the dashboard's history in a browser, or a revert of a feed from a real broker. Each was run once on real processes, and was right.
