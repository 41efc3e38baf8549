# An old catalog kept subscribers off the relays

- **Found by** an independent test of relays.
- **How it showed:** Subscribers that restarted while one origin was cut off were still fed by origins a minute after the cut.
- **Cause:** With no fresh tick, a node takes the tree of an older catalog, as the log may have gone back. Only a new catalog ended that.
- **Fix:** Fresh ticks of its own history end it too.
- **Test:** `RelayOutageTest`.
