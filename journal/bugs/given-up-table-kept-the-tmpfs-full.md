# A table that was taken off the list kept the tmpfs full

- **Found by** an independent test of agents.
- **How it showed:** Its replacement never loaded, and its rows stayed readable after its drop.
- **Cause:** Its file was deleted only once the other tables were live, for which they needed its room.
- **Fix:** The origins' catalog confirms a name.
- **Test:** The script `attached/given-up-table-keeps-the-tmpfs-full`.
