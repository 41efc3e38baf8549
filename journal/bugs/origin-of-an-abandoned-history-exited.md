# An origin that ran on while the others went back exited when it met them

- **Found by** an independent test of old copies.
- **How it showed:** One of five was frozen while the others went back to old disks. Thawed, it exited with 1, and stayed down unless something restarted it.
- **Cause:** Its tables and ledger held the abandoned history, and only a start can give a journal up.
- **Fix:** `tidemark origin` closes the whole origin and starts another in the same process. If either step fails, it exits as before.
- **Test:** `old-copies/frozen-origin-of-abandoned-history`, on real processes, which now allows no exit.
- **Cost:** None. In one run it was ready again within a second.
