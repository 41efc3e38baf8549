# A veto left hosts on the vetoed table, and ended a pause

**Found by.** An independent test of rollouts.

**How it showed.** After a late wave's veto, a queued build with `--hold` stopped at its canaries, so the others kept the vetoed table. After a veto during a pause, the queued build went to everyone.

**Cause.** A halt always started the next queued build, unpaused, and counted on it to replace the bad one.

**Fix.** In those two cases the queue is withdrawn and the live table restored. The halt has a new tag, so that earlier entries apply as before.

**Test.** `RolloutTest.aVetoInALateWave…` and `.aVetoDuringAPause…`, which also shows the former rule. The independent test's script holds for the held build, as does its control.
Its paused case demanded that version 1 stay live, which is wrong: a halt publishes the live table again under a new number. A second script
judged the hosts' reads instead. Three hosts served only the good table throughout, and without the pause they took the queued build.

**Cost.** The withdrawn builds must be published again.
