# A version that no origin could load went live

**Found by** the simulator, while [the fix for damaged tables](table-damaged-on-every-origin.md) was tested, and by an independent attempt to break that fix.

**How it showed.** A held version's snapshot had a flipped bit on a lone origin, which restarted. After `rollout resume` the version went live and the sound one was retired.
The origin answered reads with 503, and a new subscriber did not load.

**Cause.** A rollout asked only about subscribers, and they switch by a delta.

**Fix.** A rollout takes a step only while some origin says that it has the snapshot whole. A veto still halts it, and `check` says to roll back.
To wait only for snapshots that count as lost would not do: that takes 6 s after a restart, in which the rollout can end.

**Test.** `LostTableStoriesTest.aVersionThatNoOriginCanLoadDoesNotGoLive`, which was an expected failure. Two more stories show that a rollout goes on with one origin dead, and once its snapshot is cut again.
A script on real processes failed before the fix. With it, one origin and three keep the sound version, roll back and publish again. Without the flipped bit the version goes live.

**Cost.** After all origins restart, a rollout waits until one has read its snapshot back. A healthy one never waits, as a majority has said so before the commit.
