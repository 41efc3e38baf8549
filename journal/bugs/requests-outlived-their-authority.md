# Requests under way outlived their authority

**Found by** an independent test of the ports and of `check`.

**How it showed.** 15 s after an authority was removed, its certificate read all 60,000 rows of a dump that had begun before, and a write whose body came late was saved.

**Cause.** A caller was judged once, when its request began.

**Fix.** It is judged again for each piece of a body, for each piece of a streamed answer, and before a read that has waited is answered. The Redis port judges it before it answers commands that it read ahead. A caller likewise believes nothing more from a server whose certificate has lapsed, and a peer loses its roles when an intermediate of its chain ends.

**Tried and dropped.** Checking before every answer. A write that had been saved would then have got a 503.

**Test.** `TlsTest.requestsUnderWayEndWithTheirCallersAuthority` and `aCallerLeavesAServer…`. The Redis port and the intermediate have no test of their own.

**Cost.** A long transfer ends with either end's certificate, and must be started again.
