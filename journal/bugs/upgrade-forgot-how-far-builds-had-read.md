# An upgrade forgot how far builds had read

**Found by:** An independent test of the latest fixes.

**How it showed:** Kafka lost records below a stamp that 0.2.0 had taken, and the connector saved 5 again without asking. After a restore, a record that such a stamp had passed was replayed: 3 counted 4.

**Cause:** `Coverage.built` began empty. Only a replay also asked the versions, which a backup lacks.

**Fix:** The upgrade sets it from the remembered stamps, and everything goes by it. Where stamps are unknown, it is the source's offset: in a backup or a followed cluster of 0.2.0,
and in a log that was seeded or had builds of 0.1, unless its newest table's stamp names the source. A cursor now lacks its `past` only if an earlier release wrote it, so unknown differs from empty.
A source that comes from 0.2.0 with no change also gets its offset as its floor.

**Tried and dropped**, on paper: knowing 0.2.0's cursors by their lack of `sourceless`. A subscriber sets that at the first such change.

**Test:** `AdmissionTest.aLossBelowAStampOfTheFormerRelease…`, `aRecordThatTheFormerReleasesBuild…`, `aClusterThatTheFormerReleaseRestoredDoesNot…` and `aSourceThatTheFormerReleasePlacedHasAFloorAfterARestore`.
`aRecordThatNoBuildHasPassed…` covers the other side. Both scripts broke before the fix and hold with it.

**Cost:** Where stamps are unknown, a record that was set aside before cannot be replayed, and must go to the topic. Every source's cursor has a `past`, of about 8 bytes.
