# A renewal brought a replaced authority back

- **Found by** an independent test of the manual.
- **How it showed:** Locked-out credentials read rows again after the next renewal.
- **Cause:** The steps left the old authority where renewals look, and nodes took it.
- **Fix:** The steps end by removing it. A running node refuses an authority that it saw replaced, unless it comes beside the present one. A node that restarts has only its files to go by.
- **Test:** `RenewalTest.aReplacedAuthorityReturnsOnlyBesideThePresentOne`.
