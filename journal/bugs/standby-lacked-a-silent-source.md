# A standby lacked a source that had not written lately

**Found by** an independent test of the operator's tools.

**How it showed.** A stamp started a source while the follower was stopped. The standby got its rows and not the source, so after a takeover the feed's records were applied twice.

**Cause.** Only sources that had written, or been heard within 4 s, were carried.

**Fix.** A source that the standby lacks is carried at once, while the primary serves its newest build.

**Tried and dropped.** Carrying it in any case lost records: a build that was held or rolled back had started the source, and no served table had them. `aSourceThatARolledBackBuildStartedIsNotCarried` covers that.

**Test.** `ReloadTest.aSourceThatHasNotWrittenIsCarried`. Without the fix that fails.

**Cost.** None.
