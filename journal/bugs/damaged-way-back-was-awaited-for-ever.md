# A host waited for ever for its own damaged checkpoint

**Found by:** An independent reading of [the way back](no-way-back-near-the-cap.md). It was then shown on real processes.

**How it showed:** A host dropped its rows for a build and vetoed that. Its checkpoint had rotted. It stayed unready, also when a good build came.

**Cause:** It asked its peers for chunks that only it had ever had, and the way back goes before every other step.

**Fix:** The way back reads the disk alone, and so fails. The usual repair follows, which asks peers and gives way to a later version.

**Not taken:** Asking peers while the catalog lists the checkpoint. The catalog can drop it in the middle of the load.

**Test:** `AdmissionStoriesTest.aDamagedWayBackKeepsNoHost…` fails without the fix. The test after it shows that the origins still make up for the damage.
A first try rotted the disk before the rows were dropped, and the host came back all the same.
