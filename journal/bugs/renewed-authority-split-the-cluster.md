# Renewing an authority with its own key split the cluster

- **Found by** an independent test of the operator's tools.
- **How it showed:** Machines that lacked the new files refused those that had them.
- **Cause:** Each certificate named the authority's serial number.
- **Fix:** It names only the authority's key.
- **Test:** `RenewalTest.aRenewedAuthoritysCertificatesPassUnderItsEarlierEdition`.
