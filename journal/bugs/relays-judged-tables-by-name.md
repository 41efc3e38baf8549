# Relays judged tables by name

- **Found by** an independent test of relays.
- **How it showed:** A restarting relay deleted tables that the origins had only lost. It kept a dropped table's snapshot if the name was used again at once.
- **Cause:** A table whose disk had not been read yet passed for an empty one, and a listed name for a live table.
- **Fix:** A relay waits until it has read the disk, and then asks about every log of which it holds anything, unless the origins list that very log.
- **Test:** `RelayDropsTest`.
