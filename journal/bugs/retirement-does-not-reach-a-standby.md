# A source that is retired at the primary is not retired at its standby (open)

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** After `sources retire` at the primary, the standby still lists the source as active, and so takes it for silent. No data is lost.

**Cause.** A copy carries no retirement: `Reaches.isLevel` only leaves a retired source out.

**Why it is open.** The follower could call `retire` itself, but a connector may have moved to the standby, or start there just then. Retiring takes the source out of its feed, so staleness would be understated. A safe fix has the origin decide, by a new field in `Copy`. That change of format was not tried.

**Test.** `ChainTest.aSourceThatIsRetiredAtThePrimaryIsRetiredAtItsStandby`, expected to fail.
