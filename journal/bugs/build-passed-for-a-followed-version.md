# A build passed for a followed version because of its id

- **Found by** a reading of the fixes to builds.
- **How it showed:** A build whose `--id` began with `follow-v`, such as `follow-videos`, was not halted for a change that did not fit it.
- **Cause:** A followed version was known by that prefix alone. A standby's ledger made the same mistake, and spared such a build the check on which table it had read.
- **Fix:** Both go by the whole form of the id, `Copy.VERSION_ID`, and any other build with such an id is refused.
- **Test:** `MisfitRolloutTest.whateverItsId` and `noBuildCanPassForAFollowedVersion`.
