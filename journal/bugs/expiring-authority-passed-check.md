# An expiring authority passed `check`

**Found by** an independent test of the ports and of `check`.

**How it showed.** `check` said that certificates were valid for a year, while stock clients failed from the end of the authority.

**Cause.** Only `tls.crt` was looked at.

**Fix.** A node's deadline is the first end on the path up to the top authority in `ca.crt`. Of two editions of one authority the later counts. `credentials` refuses an expired authority, and says when one ends before what it issues.

**Tried and dropped.** Cutting a certificate's life to the authority's was weighed and not built: the nodes would then stop too, and an authority that is renewed with its key would need new certificates everywhere.

**Test.** `RenewalTest`.

**Cost.** None.
