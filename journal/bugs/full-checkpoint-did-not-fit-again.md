# A checkpoint that filled the cap could not be loaded again

**Found by:** An independent reading of [the way back](no-way-back-near-the-cap.md), for restarts. The script for that showed the second fault.

**How it showed:** A host wrote a checkpoint at its cap. After a restart it threw that away, and came back from the origins at an earlier position.
After a veto, the same checkpoint did not bring its dropped table back, and it stayed unready.

**Cause:** Only a table that was already loaded could be restored up to the cap. And loaded rows can take a few pages more than the same rows took when changes made them.

**Fix:** A restart's checkpoint counts as restored too, and restored rows may pass the cap by 64 KiB.

**First attempt:** It let a restart go just up to the cap. Its story passed without the fix too, and on real processes the way back did not fit within the cap.

**Test:** `RestoreAtTheCapTest` fails without the fix. Over 19 shapes of table, from 10 to 300 MB, all fitted. Those up to 80 MB needed at most 40 KiB more.
That is measured, and no bound.

**Cost:** Such a host can be 64 KiB over its cap. It then applies no changes, as any other that is stuck there.
