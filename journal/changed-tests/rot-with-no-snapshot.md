# Rot on a version whose snapshot is gone

`AdmissionStoriesTest.soIsRotOnAVersionWhoseSnapshotTheOriginsHaveDropped` is expected to fail, and began to pass. The origins now keep a day of
snapshots for reading the past, so the story no longer reached its trigger. The bug is not mended.

The story now retains the log, and so the past, for 20 s. It fails again because the host stays diverged. Its assertions, its mark and its row in
the known issues are unchanged.
