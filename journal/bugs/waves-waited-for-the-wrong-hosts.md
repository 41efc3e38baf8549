# The waves waited for the wrong hosts

**Found by:** Two independent tests of the fixes to rollouts.

**How it showed:** Hosts that had died before a publish held its rollout for good once the origins had restarted. Hosts that a build crashed held nothing if they called `close` or were
restarted: 7 of 8 died, and `check` said OK. And one veto of a restored table skipped the canaries while the hosts that had adopted it were silent.

**Cause:** The rule judged one instant, by sightings that a restarted origin lacks, and took leaving for health. The exception for a vetoed adoption looked only at hosts that were heard.

**Fix:** Only hosts that this origin saw with the version count. Restarts and departures count for a while, and silence without end only if its odds by chance are under one in 10,000.
A rollback never waits. The exception needs every counted host to await adoption.

**Tried and dropped:** Waiting without end for any uneven loss held a good build through an outage in a small fleet. A Chernoff bound on the odds was too loose with few hosts
unreached (3e-4 for 3e-8), so the tail is summed exactly.

**Test:** `RolloutTest`. What was left open is in [the next entry](wait-for-lost-hosts-ran-out.md).

**Cost:** A deploy, scale-down or outage that falls unevenly on the waves delays a good build, by up to 20 intervals.
