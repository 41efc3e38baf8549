# A standby's tick counted under an old catalog

**Found by** an independent test of the core.

**How it showed.** A subscriber was paused, its relay died, and a change was saved as the pause ended. It then answered from an old version with a staleness that left out the time for which a newer one had been live.

**Cause.** A standby sends its catalog only at the greeting, but sends ticks with heads and answers. Such a frame, in flight when the standby is promoted, counts as the primary's in `FrameIntake`. So a fresh tick is taken under the old catalog. Also, the five seconds of `Lineage.onPrimaryCatalog` have run out during the pause, so the standby's older catalog is adopted, which resets the staleness for good.

**Fix.** A tick [names its catalog](../histories.md), which every parent sends first. The five seconds are gone: a node never takes an older catalog of its own history.

**Test.** `StandbyTest.aStandbyThatSendsTicksSendsANewCatalogToo`. It covers the missing catalog, not the race or the five seconds.
