# `table-servers remove` returned with two copies

**Found by:** An independent test of table servers.

**How it showed:** Another server had died 5 s before. When the command returned, 20 of 36 groups were on two running servers.

**Cause:** A move ended once the newcomer had the part, whatever had become of the two that stayed. Moves that only even out the load did the same.

**Fix:** A server that answers keeps a part while another of its servers is silent, or lacks what this one has. So the command waits until the dead server's parts have moved, or fails and names it. Callers over HTTP need no change.

**Test:** `PlacerTest.aRemovedServerKeepsItsPartsUntilThoseOfASilentOneHaveThreeCopies`.

**Cost:** The command can take a minute longer.
