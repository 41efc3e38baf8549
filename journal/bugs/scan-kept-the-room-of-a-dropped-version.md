# A checkpoint kept a dropped version's room from the next

- **Found by** a second rewrite within an hour, at 10 GB on 100 hosts.
- **How it showed:** The rollout stalled on hosts that were well under their caps, until their checkpoints ended. [An earlier fix](scan-held-the-version-before.md) changed nothing.
- **Cause:** There were two, and either alone makes two versions take the memory of three. A scan held all older pages and buckets, of any version. And the slabs that the dropped version left nearly empty were drained: they took no new blocks, and the scan held the few that were moved out, so they were neither freed nor used.
- **Fix:** A scan holds only the pages, buckets and indexes that it can reach. A drained slab is used again before a new one is opened, and draining pauses while scans keep much.
- **Test:** The first three of `ScansGiveWayTest`, and `KeptStageTest.norItsPages`.
