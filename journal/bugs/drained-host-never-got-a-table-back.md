# A drained host whose rewrite did not fit never got a table back

**Found by** an independent test of hosts.

**How it showed.** After an hourly build, a rewrite outgrew its forecast. The host refused all reads, tried it every 10 s, and kept its permit.

**Cause.** The only way back was a checkpoint of the served version, and after a delta there is none for a while.

**Fix.** With no checkpoint, or one that cannot be read, the host downloads its former version, unless that was undone. A chain whose digest is wrong now leads back too.

**Test.** `WayBackTest.aHostWithNoCheckpointGetsItsTableBackFromOtherNodes`, and `drained-host-never-gets-a-table-back.py`.
