# A named node's certificate was good for any name

**Found by** a comparison of the manual with the design.

**How it showed.** `credentials bid-17=subscriber` made a certificate with which one subscriber could report or leave as another. A renewal without `--tied` also untied a tied one.

**Cause.** Tying was an option.

**Fix.** A new `NAME=ROLE` with one node's role is tied unless `--shared` is given, and a renewal stays as it was. A role's own folder is still shared, as the pods of a Deployment need. No fix is possible for that: its holders have the same key, so nothing that they send tells them apart. The runbook also said that an expired certificate keeps its connections, which was untrue.

**Test.** `FrameTest.aNamedNodesCertificateIsTied…`, and `TlsTest.aLinkEndsWithItsCertificate` for the runbook.

**Cost.** A script that makes a new named folder for several nodes needs `--shared`.
