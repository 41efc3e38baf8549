# Histories have names

[Abandoned histories](abandoned-histories.md) has Raft's part. This is everything downstream of it.

## The problem

Origins that go back to old copies use positions and version numbers again. Five parts of the code each guessed at that:

| Where | The guess |
|---|---|
| `VersionWatch` | A version is lost after 3 s of ticks beside a catalog without it, or if its number has another commit time |
| `Lineage` | A catalog is lost after 5 s behind a parent with an older one |
| `Adoption` | Two hosts have different histories if the further one is over 5 s staler |
| `Succession` | A tick after the table stopped, at an earlier position |
| `Restart` | A list of the origins' starts, which only batches and manifests had |

Seven open bugs lay in the gaps. Three were in the last fixes of 0.3.0: the verdict on a version had to wait for a restart's replay, and
meanwhile the table accepted ticks, was held to its rival's digest, or dropped its own delta.

## What a point must come with

| Option | Outcome |
|---|---|
| A bare point, and the record of epochs only at the origins | The plan. It fails in the commonest case. A host has a version at index 5,000 of epoch B. The origins are back at index 150, in epoch C. That is just what a late catalog looks like, until C passes 5,000: minutes for an idle cluster, and days for an old copy |
| The same, and a tick stamped after the host got the point decides | Sound, but it puts a clock back into the verdict, and needs a connection |
| **Both sides keep their epochs** | Chosen. The host's own record shows that index 150 was not in C. In 72,000 pairs from random trees of histories, whole records never answered `UNKNOWN`, and partial ones never answered wrongly |

An epoch takes about 22 bytes, so a full record of 256 is under 6 KB in a catalog, a manifest or a step of a note. Each election now sends a catalog
to the whole fleet, and standbys send theirs too. 1,024 epochs would be 22 MB for a relay with 1,000 children, in the second of a failover. These sizes
are worked out, and the cost to a failover has not been measured.

Epochs also hold the position at which they began. Batches have no index, and `adopt` needs the position at which two histories part.

## Where a table's history is kept

The catalog alone would be simpler than stating epochs in batches. But a subscriber saves its catalog up to 10 s late, so after a kill its log can be
of an epoch that its catalog lacks. That looks exactly like a lost tail. In a batch, the epoch becomes durable with the change. This is what `Restart` did, so
0.3.0's starts are read as epochs, and no stored cursors are rewritten.

The table's point is that of its last change or version, and not of its last tick. Copies always lack some ticks, and a host that has lost nothing else must not need `adopt`.
For the same reason a tick carries its catalog's point and not its own entry's, for which nothing had a use.

## The three bugs of a restart

The finder proposed a guard for each. What removed all three was to treat a lost catalog like a lost log: the stream sets the old one aside, and a restart rebuilds
under it before it looks at the new one. That needs the disk's catalog to be no older than the served version, so it is now saved with the log before each switch.
As a disk can miss that, the verdict is also immediate, and only the replay of the disk's own log is exempt from it.

## Adoption

| Option | Outcome |
|---|---|
| A deadline | The log's clock goes back with the copies |
| It ends with its epoch | Safe and simplest, but any election would stop an adoption half way |
| A new leader renews it if its process saw it opened | Covers elections, but not a lone origin's restart, and the share would flicker |
| Void if the host's history contains its point | The plan. A table's index is only a lower bound, so "has its epoch" is used, which is stricter. It misses a host that has since adopted a third log |
| **That, and it names the former logs** | Chosen. Within its own epoch it holds for all, so running `adopt` again always works |

## What the simulator found afterwards

With `rig sim --old-copies`, 13 of 40 seeds failed before this work, and 5 of 60 after its first version, with all stories passing.

- **A relay came back with the lost log under the new catalog.** It saved the catalog at once, and deleted the log at its next write. Killed in between, it fed lost batches to hosts that had adopted. The catalog now waits for the deletion.
- **A void adoption stayed open for an hour,** waiting for hosts that it did not invite.
- **A lost delta was applied to a table of the new history** (1 of 200 seeds). Skipping the digest for a step that was taken before had removed the only check.
- **A tick of an abandoned epoch counted as freshness** (1 of 300). The origins went back, and then forward to a later copy, whose changes were older than that tick.
- **A retaken delta was rolled forward by the other history's log** (seed 472 at 47d7a6ff). A restart replayed its own log to 1553, stalled, and turned to the origins' log, which had parted at 1122.
  It then retook a delta of position 853. Either log continues that, both had a write that ended at 1553, and no digest exists for a lost state. So the delta's rows were of one history and the rest of the other.
  A stage that reaches the table must now have the table's hash chain. Refusing every retake after a fork would also stop those that need no log, or only the shared part.
- **An old copy's adoption took hosts of a branch that began after it** (seeds 481 and 535 at 47d7a6ff). Since 65d9835f an invitation lists the epochs that hosts were known to have.

## A gap in the host's own log

A host takes version 2 by a delta, and is killed before its next checkpoint. Its disk loses the log before that delta, and the origins lose the version.
The restart has version 1, which both histories share, so it followed the origins without `adopt`. The guess was that it could not have rebuilt version 2 anyway.
That was wrong whenever the origins' copies reach the delta's position: their log fills the gap. Of four such stories, three dropped the version, by taking
its rival's delta or the new history's writes first. Of four where nobody had the log, one waited for the delta's position and did not go live.

| Option | Outcome |
|---|---|
| State it as an assumption | The delta on that disk may be the build's last copy |
| Await `adopt` whenever the note names a lost version | The host would stand cut off on version 1, which the origins have, and nothing would be rescued |
| **Stop where the histories part, and take the noted steps first** | Chosen. The table is then lost in the usual way |

Epochs say at once whether the delta's position is shared. Nothing says that a chunk exists nowhere, so that case ends after 30 s without progress.
A noted step on the way may be to a version that is still live. It used to wait for an agreed digest, which never comes for a table that is held behind the origins,
so it is trusted as it is with no origin in reach.

That left out log on the host's disk that lies after the gap and after the fork. It was listed as a way to lose a version. Stories showed more: eight of nine failed,
and a host with no lost version at all dropped its lost writes in the same way. The stream hung up on every parent of the other history, so nobody could fill the gap
until the old log had been set aside.

| Option | Outcome |
|---|---|
| Read the log that was set aside wherever it has a batch | Every reader would face two logs, and the new history's first tick would delete the old one under it |
| Fill the gap as far as the two catalogs' epochs are shared | A subscriber saves its catalog up to 10 s late, so its log can be of an epoch that the catalog lacks |
| **Fill a gap if the other history has the same hash chain at its end** | Chosen. One question proves that all before it is shared. The restart then goes on as if there had been no gap |

A second find came from letting the host start 45 s before it could reach an origin. It served version 1 as a last resort, and from then on nothing held it at the fork.
Rebuilding now ends when all that the disk held has been served, and not at the first read.

## What stayed

The aim was that nothing infers a fork from a clock. One rule still uses one: a tick that was stamped after a node had some change, and lacks it, proves a loss.
It rests on the same bound as staleness. Nothing else shows origins that return with their memory, or a disk of an earlier release.
The wait of 2 s in `Lineage` stayed too. It decides which of two forked histories is alive, which no point can say.

After 256 elections a fork is `UNKNOWN`, and only the hash chain tells. Treating that as lost would make every host that was long away wait for `adopt`.
