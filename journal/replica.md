# One staging mechanism, for subscribers and origins

## The problem

A table has to be brought to a right state in five situations: first load, restart, refresh, reload
after the log is gone, and repair. Origins need the same for their own tables, to state digests. Bugs in
this field cluster where such paths are written separately: a reload that merges instead of replacing, a
position saved before its data, a handle left on the old version.

## What was chosen

One class, `Staging`, does all five: take some rows as of a position, replay their changes, check a
digest, switch. A `Planner` picks the next step from the catalog each time anything changes, and keeps no
plan beyond that step. An origin runs the same `Replica`, pinned to a version.

Three choices elsewhere made that small.

**One Raft entry is one batch.** The first sketch let each origin batch as it liked, with the chain over
single writes. A child that changes parents then gets a batch that overlaps what it has, so relays trim
and re-encode, and a subscriber has to know its digest after every write in order to meet an agreed one.
With batches fixed by Raft, batch ends are the only positions that exist downstream, and a ring of 4,096
digests at batch ends is enough. The price is about 350 small batches a second at 2,000 changes/s, too
small to compress, and a table publish for each. Frames, not batches, are what gets rate-limited.

**A checkpoint is a snapshot.** The alternative was a fuzzy checkpoint, each shard at its own position,
which pins nothing. But dumps and the origin's daytime snapshots need an exact scan anyway. With it, a
checkpoint has no format of its own, restart is a load that may not use the network, and the first
download is already the first checkpoint.

**The feed always follows the head.** The replica reads the log by position and does not know whether a
batch came from memory, disk, a relay or the swarm. Catching up, replaying a delta's keys and repairing
are the same loop.

## Finding the wrong shard

The agreed digest is one number, so a mismatch names no shard. Options considered, on paper:

| Option | Why not |
|---|---|
| Send all 4,096 shard digests with each proof | 64 KB four times a second, a third more than the changes themselves |
| Send a rotating 64 of them | 16 s to find a shard, and subscribers must keep shard digests for past positions |
| Origins keep an undo ring, to answer for any recent position | More state at the origin, for a rare event |

A diverged table refuses reads anyway, so it can stand still. It holds its position, asks for the
origin's shard digests as they are now, moves to exactly that position and compares. Nobody keeps history.

## Tag edits at a later position

A delta's tag edits refer to the row at Q, which a subscriber at p > Q no longer has. It first seemed that
edits would need every subscriber to pin Q. They do not: operations act tag by tag, so the edited tags can
be staged as a partial row, replayed like any row, and merged with the live row once both are level.

## Wrong guesses

- **A delta that mismatches over a verified table accuses the version.** It does not. Rot leaves the kept
  digest right until the scrub arrives, and merging an edit bakes the rotten bytes into the staged row.
  One flipped byte in one subscriber made the origins withdraw a good build from the whole fleet. Only a
  snapshot that mismatches accuses a version now.
- **A small heap stays small.** With the serial collector and a 4 MB young generation, a subscriber with a
  1.1 GB table was 3.4 GB resident. 2.1 GB of that was dead chunk buffers in the old generation, which
  JDK 25 grows to its limit before it first collects. The sidecar now uses G1 with a periodic collection.
- **Counts can be posted after each step.** The row count in the status was for a moment behind what a
  read had shown. The rig saw 1 wrong table in 20 and 1 in 200, each with a hash off by exactly one. The
  count now comes from the pinned state.
- **One call to the listener for each batch is cheap.** It woke a thread 320 times a second. One call for
  each frame, with no planning while nothing has changed, was among the changes that took a crowded
  subscriber from 9.0–9.7% of a core to 7.7–7.9% (200 subscribers, three runs each, alternately).

## Left as it is

- A subscriber that chains deltas serves each link briefly, checked only by its chunks' hashes. Folding a
  chain into one stage would need edits on top of staged edits. The catalog keeps only links that were
  fully rolled out and never rolled back.
