# A feed's certificate expired without a warning

- **Found by** an independent test that followed the manual.
- **How it showed:** `check` said that certificates were valid for a year, until a running feed was locked out.
- **Cause:** Only nodes' certificates were counted.
- **Fix:** The origins share the certificates that clients have shown in the last 36 hours. One stops counting once it has rested for 30 s and a later one of its name has been used.
- **Test:** `TableGrantsTest.theFirstCertificateToExpireMayBeAClients`, `CallerWatchTest`.
- **Cost:** A client whose certificate is ending must reconnect every five minutes, as only a new connection shows a renewal. An origin forgets its clients when it restarts.
