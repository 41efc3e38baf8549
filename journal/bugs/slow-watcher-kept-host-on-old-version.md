# One slow watcher kept its host on an old version

- **Found by** an independent test of subscribers.
- **How it showed:** A watcher was still reading version 1 when version 3 came, which then did not fit.
- **Cause:** Only a change could end a scan.
- **Fix:** A stage that lacks room ends the scans that keep over a 64th of the table's memory, the largest first. A version that does not fit even then ends no scan at its later tries.
- **Test:** `ScansGiveWayTest`.
- **Cost:** At the cap, a dump or a checkpoint can now be ended by a new version.
