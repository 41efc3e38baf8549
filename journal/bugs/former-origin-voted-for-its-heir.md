# A former origin voted in place of the new one of its name

- **Found by** an independent test of changes of members, and by reading its first fix.
- **How it showed:** With the new origin out of reach, the leader saved writes with the former one alone. The other two were a majority too.
- **Cause:** A peer that does not answer at its logged address is sought at the one in `--peers`, and whatever ran there counted. The first fix listed addresses to avoid. The list lacked a move with no removal, a name reused under 0.4.0, and all but seven removals.
- **Fix:** A process at that address is sent nothing until it shows that its own log gives it the logged address. A replaced origin never got that entry, and a disk that was carried elsewhere has it. Release 0.4.0 shows it in its answer to the safe start's question. The list is gone.
- **A twin:** An emptied origin asked at its `--peers`, and kept the former origin's answer once it had learnt of the new one. It now drops that answer, by the same test.
- **Test:** `AddressesTest`.
- **Cost:** Once the members have changed, an origin that is moved only by a new `--peers` needs its disk. With an empty one it needs `origins add`.
- **Left:** A disk at the old address that does have the entry: a copy of the heir's, or one that a leader of 0.4.0 had already fed. It looks like the heir, carried back to that machine, and to refuse both would stop a cluster that was restored on other machines. `AddressesTest.norDoesItOnACopyOfItsHeirsDisk` is expected to fail. Left to try: record in the log the address at which a member was found, before it counts.
