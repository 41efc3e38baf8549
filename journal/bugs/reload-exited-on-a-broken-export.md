# `follow --reload` exited on one broken export, or on a quick rollback

**Found by** an independent test of `follow`.

**How it showed.** The export's connection was closed once, or the primary rolled back just before the export began. The follower exited, copied nothing more, and left its cut for 12 hours.

**Cause.** A reload's failure came wrapped in an exception that the loop did not retry, and a changed version was a failure even with `--reload`.

**Fix.** A reload that breaks is begun again after a pause of 1 to 60 s, while the log is still copied. One that a newer version overtakes is dropped. Its cuts are released however it ends.

**Test.** `ReloadTest.aBrokenExportIsAskedForAgainAndLeavesNoCut` and `aBuildThatIsRolledBackJustBeforeItsExportIsPassedOver`. Without the fix that fails. The case that first showed the bug now holds.

**Cost.** None.
