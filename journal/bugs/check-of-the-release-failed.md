# The check of the release failed now and then

- **Found by** CI, which refused the last work for 0.5.0 at this step. Its output was not kept. The step then passed three times, and failed on a busy machine.
- **Cause:** It pipes three keys to the example bidder, the last of them a miss, and at once asks the bidder's port whether it has counted a miss. In the run that failed, the port answered while the bidder was still at its first key. The earlier failure is likely the same, though nothing shows it.
  The first guess was a link that is alive in the repository and dead in the archive. The recovered tree has none.
- **Fix:** It asks until the count shows, for up to a minute, and then demands the same. Lint also checks the links of the archive's pages, with `bin/release --check-links`.
