# A P-521 certificate was accepted, and could not connect

**Found by** an independent test of the ports and of `check`.

**How it showed.** A subscriber started with it, and never became live.

**Cause.** The JDK reads any curve, and BoringSSL's default signature algorithms lack this one.

**Fix.** A key other than P-256, P-384 or RSA is refused by name, at the start and at a reload. An authority may still have one.

**Test.** `RenewalTest`.

**Cost.** None: such keys never worked.
