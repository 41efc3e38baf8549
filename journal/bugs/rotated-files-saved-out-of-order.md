# Rotated files were saved out of order

- **Found by** an independent test of the connectors.
- **How it showed:** After `--resume`, a deleted row came back. The files had rising numbers and mixed kinds of rotation, or had been corrected with `sed -i`.
- **Cause:** Times alone chose the order. A renamed file is born before its earlier copy, and a correction resets both times.
- **Fix:** Numbered files are read in the direction that leads away from the last known number. If neither kind of time agrees, the follower stops, and no flag answers.
- **Test:** `LayoutsTest`, the two stories on numbers.
- **Cost:** An operator may have to `touch` files. Numbers that start over, as hours do, are still ordered by their times.
