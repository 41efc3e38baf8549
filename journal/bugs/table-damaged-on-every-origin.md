# A stored table that was damaged on every origin was waited for without end

**Found by** an independent test of the core, with one flipped bit on a lone origin.

**How it showed.** In a retired version: the origin was never ready after a restart, and a rollback to that version hung and blocked later ones while `check` said OK.
In the live snapshot: no newcomer loaded and no export ended, though the table was sound in memory. In the simulator, three origins with the same damage did the like, and a damaged delta held a subscriber on the old version.

**Cause.** A damaged chunk is fetched again from a peer. Nothing noticed that no peer had it.

**Fix.** Each origin tells the others which chunks it lacks. A manifest is lost while all members have lacked the same chunk for 6 s. Then:

- The leader cuts a served version's snapshot again from memory, and may replace it at the same position. It drops a lost delta.
- Work that reads it is refused with `table_lost`. An export goes on from the fresh snapshot if that stands at its position.
- So is a build that needs such a version in memory, where it never loaded. A rollback goes on without a delta from it.
- Readiness does not wait for it, and `check` names it. The live table must still load.

Only deltas are dropped, so a file that is put back counts again.

**Test.** `LostTableStoriesTest`, `LostSnapshotTest` and `LostTablesTest`. With the detection and the refusal taken out, the first two fail, but for the case with a sound copy.
The finder's script failed in its three forms before the fix, and holds with it. Three real origins with a damaged live snapshot also mended it, restarted and published.

**Cost.** A field in the gossip, and two control commands. `check` warns of a lost retired version until it ages out. A cut from before the fresh snapshot must be taken again.
What this left is in [a silent origin](silent-origin-hid-a-lost-table.md) and [damage that is found late](damage-found-only-at-restart.md).
