# Bugs of recovery that stay open

Each was read again for 0.5.1, and no code was tried for these. For each there are two runs that look the same to the system.
[Two partitions](bugs/restore-miscounts-a-counter-that-two-partitions-feed.md) and [increments with no time](bugs/resent-increment-with-no-time-counts-again.md) have their own pages.

| Bug | The two runs | Why both cannot be refused | Left to try |
|---|---|---|---|
| A cluster grew from one origin by `--force`, and that origin starts on its early disk. It acknowledges writes that are then lost | The disk and the flags are those of a lone origin that never grew, and the others are out of reach | Every lone origin would stop at each restart | With `--join` the runs differ. It could wait for those addresses, with a flag for a lone origin that has moved |
| An HTTP caller's address has passed to another cluster, which saves its writes | The same request is right if its user means the new cluster | Every caller that names no log would be refused, and the manual's own examples name none | Nothing: see [its page](bugs/command-went-to-the-first-address.md) |
| Most origins go back to old disks, or `--start-without` gives one up, and acknowledged writes are lost | Those disks are also what a cluster has that stopped when they were copied | No cluster could start after a power cut. `--start-without` is the operator's own word | Subscribers that had the writes already refuse to follow |
| A backup of 0.2.0, taken after a rollback, lacks a source's first records | Its cursors are those of a backup whose table has them | It could be: `restore` could ask about every such backup that has a source | That question. It was left because the manual's step for that release already says to publish a build |
| A table from a backup of 0.2.0 counts as younger than it is | That backup does not say when its table was built | It could be: `check` could call the age unknown until the next build | That, which needs an unknown age in a version's terms |
| While the time is held, `remove_tags` leaves an empty row where all tags had expired, and a row that it empties can read as absent | A removal that is sent again, and was first saved while the tag lived, and a new one. Only increments say when they were made | Each removal from such a row would be refused for ten minutes or more after a failover | Let every change carry `made` while the time is held. That changes the hosts' rule for rows, and needs a feature |

What is left to try for the last [was tried since, and made counters wrong](bugs/expired-row-returns-after-a-restore.md).

Four bugs of privacy stay open too. Each has a script.

| Bug | The two runs | Why both cannot be refused | Left to try |
|---|---|---|---|
| A restore brings a user back whose erasure nothing has kept: `restore-with-no-trace-of-an-erasure` | A table with a first erasure after the backup, and one with none. All that could tell them apart is lost | It could be, by asking at every restore. The answer would be typed by habit, and [that was rejected](recovery-refuses.md) | Nothing |
| `check` does not name a table server that was down at a restore: `check-misses-a-server-that-was-down-at-a-restore` | That server, and one whose disk was destroyed, or that belongs to the cluster of which this is a drill | It could be: `check` could name them all until `forget` | Have a backup name its table servers, and the restore hand those names to `check`. That misses a server which joined after the backup |
| A blocked writer takes another name: `blocked-writer-takes-another-name` | That writer, and a new one with the same certificate or none | That is a freeze, which the operator has | Nothing |
| A block misses a source that was retired under 0.5.0: `block-misses-a-source-retired-under-050` | A source that was retired from that feed, and one that was in no feed, or in another | A block would stop, and a revert undo, other writers | Nothing |

## A second reading of the four

| Bug | Verdict |
|---|---|
| An erasure that nothing has kept | The runs look alike, but both could be refused, as the row says. It is a choice, and no proof |
| A table server that was down at a restore | **No proof.** To name them all costs only a `forget`, and the fix that is left to try covers every server that the backup knew |
| A blocked writer takes another name | Holds where writers share a certificate or have none. To refuse every new name during a block would stop right writers, and the blocked one could still take a name that is known |
| A source that was retired under 0.5.0 | **Not shown.** The runs look alike, but the row weighs only acting on both. `block` and `revert` could name the retired sources whose feed is unknown, and exit with 1. That is left to try |
