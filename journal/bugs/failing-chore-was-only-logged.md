# A chore that kept failing was only logged

- **Found by** a review of shared causes.
- **How it showed:** No snapshot could be cut, and `check` said OK.
- **Cause:** Only the rollback after a halt counted among an origin's problems.
- **Fix:** Any chore that has failed for a minute does.
- **Test:** `ChoresTest`.
