# The fleet's staleness left out what was unknown

**Found by** a reading of the code during an independent test of `check`, and a gap that the journal recorded.

**How it showed.** By reading: "worst" would stay small beside a subscriber of unknown staleness, a silent one, and one whose report had waited for 30 s. A silent node was given a bound that is false if it has restarted from an older checkpoint.

**Cause.** Unknown figures were filtered out, and a last report was taken to describe the present.

**Fix.** A silent node's staleness and lag are unknown. An unknown figure ranks as the worst, unless its subscriber is loading and serves nothing. For a node that is behind, the origin's own bound counts. For up to 5 s after a restart, until the node reports or counts as silent, its line still describes the process before: no origin can know sooner, as a restart with no way to report looks like a late report. A subscriber could refuse reads until an origin had heard of it, but then none would serve from its disk in an outage.

**Test.** `FleetStatusTest`, where `aSubscriberThatHasJustRestarted…` is expected to fail.

**Cost.** One crashed subscriber makes the worst figure unknown until it returns or is forgotten. Each of `totals.reported_ms` can be null, which the commands of 0.2.0 cannot read.
