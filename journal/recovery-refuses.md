# Recovery refuses where it warned

**The problem.** Three steps of a recovery cannot be taken back, and each printed a warning at most. Scripts on real processes showed two of them.
A plain `restore` brought back a user who was erased after the backup, and said nothing. A plain `adopt` made the only host that had a saved write drop it.
By reading: a list of erased keys from an unrelated log was used with a warning, so a table that was restored, dropped and created again came back with its erased rows.

## `restore`

A backup cannot know whether erasures followed it. One that shows an erasure at least proves that its table has them, so the operator must name the newest list.
That may be the backup itself. Every remaining warning became a refusal, which `--forget-erasures` answers.

| Option | Why not |
|---|---|
| Ask at every restore | It stops users who never erase. The price is that a table's first erasure is lost if no backup followed it |
| Let the dry run pass without `--erasures` | A nightly check would then pass for a command that fails in the disaster |
| Refuse every list of another log | A restored cluster's list is right input for the backup that it came from |

So each backup and list from the origins names the log that its table was seeded from, in `restored-from`. Release 0.4.1 noted that only in a set, and only after a drop, which is why a restored cluster's full backup was refused.
A field in `backup.json` would miss `--only-erasures`, and one in the list would miss tables with no list. A set also names the log of a table with no version: without that, a namesake that awaited its first build still let the dropped table through.

A table with no version had its own comparison, which refused any list of another log. It now joins two lists that share their secret, as the others do.

Only one step is recorded. After two restores, the oldest backup with the newest list needs `--forget-erasures`, unless the lists share their secret.

## `adopt`

The origins already counted what the fleet would lose. They now refuse unless that is known to be nothing, and a later build counts too.
Changes that connectors will send again count, because the order between sources was only in the lost log and in the subscribers.
[That order](bugs/restore-interleaves-sources-anew.md) was thought beyond a fix. It cannot be worked out again, but it can be kept: restore the subscriber's backup.

The check is at the origins, so that HTTP callers get it too. With no subscriber heard, an adoption could reach only hosts of which nothing is known, so none is opened.

That count missed a host that was away or loading, and ahead of all others. So the invitation now names the restored state, and each host compares its own with it, by the code that makes the count (`HeldState`).
A host decides only once it has replayed its own files, so loading needs no case of its own. `RecoveryRefusalsTest` starts one during an open adoption, ahead by a write or by a build.
An independent test gave two builds one number, by a return to old disks, with no write between them. A backup therefore also has the epochs that led to its version, and a host on a fork of those counts as having another build.
Counting loading hosts at the origins would have left those that are away. The invitation needs only origins that know it, so it does not wait for the fleet's features. The command refuses origins of 0.4.1.

The refusal advised restoring a subscriber's backup into empty origins, which loses what the restored table has taken since. No command can stop an operator from emptying a disk, and the two histories cannot be merged:
named writers resend some of the direct writes, and the log cannot always tell which. So the refusal now says whether the table has direct writes or erasures, and how to carry each over.

A standby's seed does not say how far it has copied, so a failover always needs `--give-up`.

## A repeated erasure

An erasure that `write` repeated counted as new. It deleted what a returning user had sent since, or had that user's backlog set aside. It now asks, like any other undated change but a delete.

The first try asked only of writes with a bookmark, to spare a `Writer`, which resends nothing by itself. The test failed: a short input of `write` goes through a `Writer`.
Giving such input a bookmark would store an unkeyed hash of an erased key. So one rule holds for both, and a program that sends only new erasures says `Erased.SAVE`.

`erasure_undated` gave a range and a count, so nobody could tell which records to send again. Its message now lists the offsets, 1,000 to an entry.
An entry for each run of offsets would be easier to parse, but one large write could use up all 10,000 entries, and other records would lose their copies.
