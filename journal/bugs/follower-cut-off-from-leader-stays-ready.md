# A follower that the leader could not reach stayed ready

**Found by** an independent test of faults under load.

**How it showed.** With the leader's connections to it dropped, it got no entry and served no call, yet `/readyz` and `check` said that all was well.

**Cause.** Its own pulses still reached everyone, and only a sick origin leaves service.

**Fix.** A member whose log has stood still for 3 s while a peer's grows says that it is sick. It then leaves service, as its ticks are late.

**Test.** `SicknessTest.aFollowerThatTheLeaderCannotReach…`. With the fix taken out, it fails.
The case that showed it, on real processes, holds with the fix.

**Cost.** None.
