# A set-aside message kept an erased key

- **Found by** an independent test of backups.
- **How it showed:** A record with no copy still named the user after the erasure.
- **Cause:** Messages were searched only beside a copy.
- **Fix:** `Unusable.mayQuote` covers every message that a feed wrote, for erasures, backups and restores.
- **Test:** `MentionsTest.aFeedsMessageIsSearchedButNotOneOfTheOrigins`.
