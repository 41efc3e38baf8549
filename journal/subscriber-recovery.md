# What a subscriber may serve after a restart, and at its cap

## A restart brought back a build that had been rolled back

A subscriber took a rollback by delta, was killed, and started again with every origin down. After 30 s it was ready on the bad
build. Its checkpoint still held that build, as a new one follows a delta only after about five minutes a gigabyte. The delta and the log were on the
disk too, but a staged delta waits for a digest that the origins agree on, and none could come.

| Option | Verdict |
|---|---|
| Write a checkpoint before each switch | A rollback would wait about 5 s of processor for each GB, at the worst moment |
| Go by the catalog on the disk | It is saved late on purpose, and says what should be served, not what was |
| Mark rolled-back versions in the catalog, and serve any other | Serves in one more case, a damaged disk just after an ordinary refresh. It needs the same durable note, and a new field everywhere |
| **Note each switch first, and never serve an earlier version without a source** | Chosen. One rule, which needs to know nothing about rollbacks |

The file `served` has the last version, the last veto, and the steps since the checkpoint. A switch waits until the note, the chunks and the log are
durable, for 2 s at most. With no source, a restart takes the same steps again without a digest or a review: both passed the first time, every input is checked by hash,
and the result is compared with the origins once they are back.

What the first attempts got wrong, all found in the simulator:

- A subscriber's log synced only its open segments. After a power loss the first delta was rebuilt, and the second waited for ever at a gap.
- A full disk cannot take the note, so the old one is truncated, and then vouches for nothing. We first let such a subscriber serve once it had any parent.
  It did so in the moment between the connection and the first catalog, on the old version. Now it needs a fresh tick.
- A first load was served before its note was durable.

The rule has since been [narrowed](bugs/restart-stayed-unready-with-a-sound-version.md). [Still open](bugs/restart-served-a-version-that-the-disk-could-not-disown.md): a disk that takes no write at the switch, and works again after the restart, keeps its old note. A folder of an earlier release
has no note, so it is served only if its own catalog names no later version.

## A restart beside re-created origins threw away the last copy

The restore story failed once in a clean checkout. A subscriber was restarted, and the origins were destroyed before it had caught up. It met the new, empty log, forgot
its own as every node does, and was left with a checkpoint of the version before the one in its note. So it served nothing, and `backup --subscriber` had nothing to take.
After a power cut across a site, every subscriber would do the same, and each would also lose the changes since its checkpoint.

| Option | Verdict |
|---|---|
| Keep the old log in a folder of its own, with a second reader | Covers a crash just after the change of logs too, but every use of the feed would have to name its log |
| Hold on to the old log until a fresh checkpoint is written | At 10 GB the subscriber would be missing from `adopt`'s count for eight minutes |
| **Hold on to it only while a restart is still making progress from it** | Chosen. To the subscriber it is a restart with no source, which already works |

The story then failed once more, as `backup` gave up after 10 s on a subscriber that was still rebuilding. It now waits for one that answers and is not ready.

Once rebuilt, it serves without the 30 s wait for a source that cannot come. That left a crash before the next checkpoint, which [has since been mended](bugs/restart-beside-new-origins-went-back.md).
 The first test passed without the cure, as its disk was too quick; it now reads at 20 KB/s.

## Stuck at the cap

A table grew past a subscriber's cap of 24 MiB and then shrank to a tenth. The subscriber stayed where it had stopped. The log leads through the peak, and
it would stage nothing, as that takes the memory that the log waits for. Without a refresh there was no later snapshot either, so a newcomer would have stuck too.

| Option | Verdict |
|---|---|
| Pass the cap for a moment | The cap is what keeps the host from being killed |
| Hold back a reserve to stage in | Every server pays for it all the time, and it helps only a table that shrinks to the reserve's size |
| Look ahead in the log, and skip what is deleted later | A second way to apply changes, which still needs room, and does nothing for a refresh |
| **Load a later snapshot, in place of the rows if need be** | Chosen. It is the repair of a whole table, which exists. Reads are refused during the load |

Refusing reads is the price, so it is paid only when the manifest shows that the snapshot fits, its chunks are on the disk, and the table has stood still for 2 s. A whole fleet
fills up at once, so each waits a random time of up to 40 s for each GB of the snapshot. That figure is reasoned, as ten times a load, and not measured in a fleet.
If the host then vetoes the version, the subscriber has no table until the rollback arrives.

The leader cuts a snapshot whenever changes have taken a quarter off the table. The table notes that itself as it applies them, so a brief peak is not missed, and any member can lead.

## The default cap

It was 90% of the container less the largest heap, which is a quarter: 65%. The manual asks for the table plus 400 MB. A sidecar's heap follows what is live, so its cap is now the
container less 400 MB. In `benchmarks/restart.sh` it peaked 343 MB above its table. A host's heap may really fill, so the library still leaves all of that free.
