# An upgraded table refused every write while `check` said OK

**Found by** the project's own records, and shown on real processes by an independent test of restores and standbys.

**How it showed.** Under 0.4.1, `follow --until-end` ran once more on a table that had taken over and was in use. After the upgrade every write got 429.

**Cause.** That copy revived the follower's source, and 0.5.0 made writes wait whenever the source was not retired. `check` looked only at the follower's feed, which such a run does not declare.

**Fix.** A table with data of its own and no such feed has taken over: its writes do not wait, and it takes no copies. `check` asks the very question that a write does, and names any table that has waited 5 s for `follow`.

**Test.** `StandbyRulesTest.aTableInUseThatAnEarlierReleaseCopiedIntoHasTakenOver`, `OvertakeTest.checkNamesATableWhoseWritesWaitForAFollowerThatHasStopped`, and the script `upgraded-table-refuses-writes-while-check-is-ok`.
