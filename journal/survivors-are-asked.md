# Recovery asks those that may know more

[The last round](recovery-refuses.md) made `restore` and `adopt` refuse where the backup showed a doubt. Four cases were left, in which something else had the answer.

## Erasures that only a host has

Every host already carried the position of its last erasure, for its own backups. It now reports it, and `restore` compares that with the backup and the list, by their epochs.

The plan asked only for some `--erasures`. But the manual says to name the backup itself if no list is newer, so that would have been typed at once, and the user would have come back. The list must have the erasure, or the operator says `--forget-erasures`.
At first any list would do for a host of a third log, as nothing can be compared. An independent test brought a user back that way twice: with a standby's backup, and by repeating a restore.
Now the backup or a list must be known to have the erasure. Only those that came with a restore, at position 0, are left to the operator's word.

Hosts look for a missing table every 12 s, so the command waits until the table is 16 s old. It creates all tables first, and waits once.

| Option | Why not |
|---|---|
| Ask during the upload | The seed's id and list are fixed by then, so the refusal would need empty origins again |
| Wait only if the origins have `--await-restore` | Whoever forgets that flag would lose the guard for every named table |
| **Wait, unless `--no-subscribers` is given** | Chosen. It is for drills and tests. Hosts that have been heard still count |

## A restored cluster's list

Its inherited keys are at position 0, which means that its first rows reflected them. That says nothing of an older backup: a user can be erased, return, be backed up, be erased, return and be backed up again.
The log's id is the same in both stories, so the list now names the whole state that its table began with.

Without that field, dropping the row may lose data, and keeping it may bring back what was erased. So the restore refuses, but only if such a key exists.

## A failover

The plan had the standby record what it has copied, behind a feature. It has all that already. The follower's source has the position, the seed has the epochs, and a copied table's id has its version and commit.
So there is no new entry, and standbys that 0.5.0 filled gain it too. The commit matters after the primary has gone back to old disks, when two builds can have one number.

## Hosts of 0.4.1

They take any invitation. No message can change that, so a plain `adopt` waits for the feature that shuts them out.
