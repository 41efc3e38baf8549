# An attempt to break backups, stamps and sources' refusals

The promises were listed from the manual, and the first attacks were written before the code was read. Four faults were found and fixed.
No run lost or doubled a change.

## What held

| Promise | Attack, on real processes | Result |
|---|---|---|
| A backup is one state with its cursors | Three origins, a standby under `follow --reload`, and subscribers of both. Sources and a named writer count, through random builds, holds, vetoes, rollbacks, source starts, replays, erasures and kills of origins, subscribers and the follower. Backups are taken all the while at each kind of node, and their counters are compared with their offsets | All 501 were right, in six runs |
| After a restore nothing is lost or doubled, and no erased row returns | Some of those are restored with the primary's or the standby's last list. Sources send the rest again, and all that was set aside is replayed | All 111 equalled the model |
| `adopt` counts what is given up, and the fleet takes the restored table | At the end of two of those runs | Held |
| A stamp from an abandoned history is refused | Cuts from before the copy, a lost version, a lost write and a write that was sent again, also with offsets, through `export`, `log` and `publish --force` | Held. With stamps of 0.3.0, one passed |
| No list lets a row return that either history erased | 17 pairs of a backup and a list from either side of a return to old copies | Held. With those of 0.3.0, two failed |
| A refused record stays refused | 17 late tries: after idle writes, a retirement, a replay, a restart, other refusals, and in other company | 13 were refused, and three were the fault below. One was saved after its source had moved and been rewound, which `generation` is there to stop |

One more run ended unjudged: its model let a table go live that a host vetoed, and gave the rollout less than the two minutes that it waits for such a host.
After the fixes, that seed was run with the host joining first, as one of the six. The late tries, and the stamps and pairs of 0.3.0, were run again too, and the faults were gone.
Kafka, followed files, chains of standbys and tables above some hundred rows were not tried.

## A refused record was saved

A refusal names every record at fault, but only the first was kept, and only behind the very same records. A try without the first, or with another time in an earlier record, saved it.

| Option | Verdict |
|---|---|
| Hash only the earlier changes to the same row | A time in that row still escapes |
| Refuse all that the source sends under that attempt | Breaks every caller that leaves the record out |
| Keep each named record by its offset and its own changes | **Chosen.** It is what the manual says. A caller that mends an earlier record must now raise `attempt` |

One refusal names up to 5,000 records, so they have a cap of their own, and push no writer's refusal out. `SourceAttemptsTest`.

## Erased rows came back

A standby of 0.3.0 copied an erasure, the primary went back, and its later backup was restored with that list. The row was there, and `erasures_complete` was true.
Reading the code showed the same for a list of 0.2.0, whose positions counted unless something contradicted them.

| Option | Verdict |
|---|---|
| Match the positions of erasures | Both histories can erase at one position |
| Refuse such a list | Leaves only a restore without it, which brings more rows back |
| An erasure counts as held only on proof: an epoch, a chain, or the backup's own list | **Chosen.** It costs the rows of keys that were written again after their erasure |

Two lists with different secrets cannot be joined. If they may be of two histories, that is refused, and no longer with the advice to leave out the standby's. `EarlierListsTest`.

## A stamp of 0.3.0 from a lost version passed

No change had been lost, so its chain was right. Its cut was gone, though, and that is now refused. A build that straddles the upgrade and whose cut was released early is refused
too, and told what to do. A stamp that names neither a cut nor a point is still checked by its chain alone. `export` and `log` take the old stamp, as they give this history's rows. `OldCopiesTest`.

## The seam audit refused right builds

This showed only in the runs' logs, 14 times in six. After a source's start was rolled back, the audit counted back from a live table that lacked its first 40 records.
So it named an offset 40 too high, and an operator who took that advice would have lost 40 changes. It now counts back from no such table. `RolledBackStartTest`.

## Two cases that became assumptions

Both double a counter in a test. In both, the wrong request can be the same bytes as a right one, and each has a field that settles it.

| Case | Option | Verdict |
|---|---|---|
| A late try with no `generation`, after a rewind. `SourceAttemptsTest` | Require `generation` once a source has been rewound | Closes it whole, but refuses right writes of a feed that gives it only with the rewind, as the manual of 0.3.0 allows |
| | Remember records past the rewind | A producer that sends a lost record again can give it the same offset and bytes |
| A stamp with neither `cut` nor `point`, from a lost version that had started a source. `OldCopiesTest` | Refuse it | The manual of 0.3.0 tells a warehouse job to write just that stamp, and `--at` says even less |
| | Require some held cut at its position | Refuses a right one whose cut was released. In the test the old copy holds such a cut |
