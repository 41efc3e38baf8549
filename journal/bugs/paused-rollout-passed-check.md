# A rollout that the leader had paused passed `check`

**Found by:** An independent attempt to break the pause for [lost hosts](bad-build-spared-the-canaries.md).

**How it showed:** `check` exited 0. After 20 wave intervals `rollout status` named no host and only suggested `resume`.

**Cause:** The pause kept no reason, and the status worked out the lost hosts afresh, by a rule that expires.

**Fix:** The pause carries its reason into the version's note, as a halt does. `check` warns of it, and `publish --wait` exits 1.
That named five hosts in the note, but the finder's script still failed, as the list of awaited hosts went empty. While the leader's pause lasts, that list now comes from the [absences in the control state](new-leader-forgot-lost-hosts.md), and the script holds.

**Test:** `RolloutTest.aPauseForLostHostsNamesThem…` and `aPausedRolloutListsItsLostHosts…`.

**Cost:** One more kind of control command.
