# A position beside a stamp's offsets decided alone

- **Found by** an independent test of the fixes to builds.
- **How it showed:** A lagging warehouse job that took its cut after an hourly build undid that build. One that gave the same old position every night was refused for good after an hourly build or an upgrade.
- **Cause:** Any position was taken for a version that the job had read, and the offsets were then ignored.
- **Fix:** The offsets always count. An ended or unread cut beside them refuses nothing but a rollback of its version.
- **Test:** `LineageTest.aLaterCutTakesNoOffsetsPastAnHourlyBuild` and `anOldPositionDoesNotHoldBackOffsetsThatHavePassedAnHourlyBuild`.
