# The only origin with the table in memory never rewrote a lost snapshot

- **Found by** an independent test of failing disks.
- **How it showed:** A delta was damaged on three origins, and two restarted. They stayed unready, and the third wrote nothing.
- **Cause:** The cut waited for a majority to confirm its digest, and origins that cannot load the table have none.
- **Fix:** For a version whose chain is lost, origins that have reached the position and give no digest abstain. One that gives another digest still prevents the cut, unless a majority agrees.
- **Test:** `LostTableStoriesTest.theLastCopyInMemoryIsCutAgain`, and `PeersTest.theLastCopyCountsOnlyIfAMajorityIsHeardAndNoneDiffers`.
- **Cost:** Such a snapshot is checked only against the digests that its own origin has kept.
