# A source that was retired at the primary was not retired at its standby

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** After `sources retire` at the primary, the standby still listed the source as active, and so took it for silent. No data was lost.

**Cause.** A copy carried no retirement: `Reaches.isLevel` only leaves a retired source out.

**Fix.** A copy names the sources that are retired there, once it has all their changes. The origin decides (`Handover.retire`): a source stays if it is in a feed, or has been read here.
A takeover drops the feed of a retired source, so one that joins a feed at the primary again counts again at once (`Handover.revive`).

**Dropped on paper.** The follower could call `retire` itself, but a connector may have moved to the standby, or start there just then. Retiring takes the source out of its feed, so staleness would be understated.

**Cost.** One more list in a copy and in its Raft entry. Neither form had been released.

**Tests.** `ChainTest.aSourceThatIsRetiredAtThePrimaryIsRetiredAtItsStandby` and the four after it. Also shown on real processes: down a chain, and behind releases 0.2.0 and 0.1.
