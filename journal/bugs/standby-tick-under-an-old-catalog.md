# A standby's tick counted under an old catalog

Open.

**Found by** an independent test of the core.

**How it showed.** A subscriber was paused, its relay died, and a change was saved as the pause ended. It then answered from an old version with a staleness that left out the time for which a newer one had been live.

**Cause.** A standby sends its catalog only at the greeting, but sends ticks with heads and answers. Such a frame, in flight when the standby is promoted, counts as the primary's in `FrameIntake`. So a fresh tick is taken under the old catalog. Also, the five seconds of `Lineage.onPrimaryCatalog` have run out during the pause, so the standby's older catalog is adopted, which resets the staleness for good.

**Proposed, not tried.** Send a changed catalog before every frame with a tick, and start the five seconds anew at a change of primary. No fix was attempted: it could not be tested before the release.

**Test.** `StandbyTest.aStandbyThatSendsTicksSendsANewCatalogToo`, expected to fail. It covers the missing catalog, not the race or the five seconds.
