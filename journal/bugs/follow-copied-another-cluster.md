# `follow` copied another cluster that had one of its addresses

- **Found by** an independent test of the operator's tools.
- **How it showed:** A new standby took the wrong table, and a running follower exited.
- **Cause:** It believed the first address that answered.
- **Fix:** An empty standby takes the log that most addresses name. Every later call names that log, and `follow` stops only when all addresses name another.
- **Test:** `StandbyTakeoverTest.anAddressOfAnotherClusterIsPassedOver`.
