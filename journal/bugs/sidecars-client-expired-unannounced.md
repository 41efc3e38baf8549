# A bidder's certificate expired while `check` said OK

- **Found by** an independent test of the operator's tools.
- **How it showed:** A certificate that was used only at a sidecar was never counted.
- **Cause:** Only origins watched their callers.
- **Fix:** A sidecar watches its HTTP and Redis clients in the same way, and reports one that is about to expire as a problem.
- **Test:** `TableGrantsTest.aSidecarWarnsOfItsOwnClientsCertificate`.
