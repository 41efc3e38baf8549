# A node took a certificate that may not serve

**Found by:** An independent test of the ports.

**How it showed:** After a renewal with only `clientAuth`, stock clients failed in the handshake, and `check` said OK.

**Cause:** Every certificate was held to the rules for a client's alone.

**Fix:** A node needs `serverAuth` at its start and at each reload, as the manual said.

**Tried and dropped:** Nothing.

**Test:** `RenewalTest.aRenewalThatMayNotServe…`.

**Cost:** A node that ran on such a certificate no longer starts.
