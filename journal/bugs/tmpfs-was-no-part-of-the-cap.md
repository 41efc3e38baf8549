# An agent went by its memory cap though its tmpfs was smaller

- **Found by** an independent test of agents and attached readers.
- **How it showed:** An agent that had filled its tmpfs never took a build that would fit in place of its rows. Another dropped its rows to adopt a table that could not fit, and its readers had none. A paused reader's scan stopped all changes. A build that was too large took the room that another table's own cap had reserved.
- **Cause:** Every estimate, and the rule that ends scans, went by the memory cap alone. The tmpfs was found to be full only when a file failed to grow.
- **Fix:** A table's cap is the least of its own, its share of the host's, and its share of the tmpfs (`Allowance`). The tmpfs is measured ten times a second, and whenever a file grows. Tables claim room on it as they do under the cap (`Tmpfs`).
- **Test:** `SharedRoomTest`.
- **Cost:** Each table keeps up to 32 MiB of the tmpfs from the others, and all together at most a 16th of it. A table with its own cap keeps that much, up to an even share. A new version leaves 5% of the tmpfs for changes. Beside other tables, one that more than triples its file also leaves room for a copy of the old rows, so that a failed try can give its room back.
