# A stamp with neither cut nor point brought a lost version back

- **Found by** an independent test of backups and stamps.
- **How it showed:** After all origins went back to old disks, a build from a lost version passed, and a record counted twice.
- **Cause:** Both histories had that position and chain.
- **Fix:** Going back to old disks begins an epoch at or after the stamp's position. Such a stamp is refused once any epoch has. A first attempt accepted it if any cut was held at its position, and failed: an older cut stood at the same position. A second applied the rule to any stamp with a log id, and so refused stamps by offsets for good; it now needs a chain.
- **Test:** `OldCopiesTest.norDoesOneWithNeitherCutNorPoint`, which failed without the fix. A bare position names no log, and stays an expected failure.
- **Cost:** A job that drops both fields from its stamp is refused after any election.
