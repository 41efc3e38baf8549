# Tests that changed with the one verdict on a version

| Test | Was | Is | Why it is as strict |
|---|---|---|---|
| The simulator's `NOT_UNDONE` | Checked at a switch, unless the host had held that version in any process | Checked at every switch and every start | It only loses an excuse |
| The simulator's `NEVER_BACK` | A table's version never falls | The same, except that a table which has never been ready may leave an undone version | No host can open a view before then. The position still never falls |
| `RolloutTest.theCatalogClosesAVersion…` | Which of versions 2 to 5 `Catalog.opens` admits | The exact states of versions 1 to 5, at the same three moments | `opens` is gone. `VerdictTest` says what each state admits |
| `ServedNoteTest`, two tests of earlier formats | The field `oldestSound` | The states that it stands for | The same bytes are read |
| `ReleaseThreeNightsTest` | Both subscribers start together | The canary of the held build starts first | No assertion changed. It failed when the other reported first, as the leader then rightly drafts that one too. Starting them in that order reproduced the failure |

## Second reader

Read against 7aa15bdc, ca7b97aa and 254a0ee7. Each replacement is as strict, and no seed, limit, timing or workload was changed to pass.

- `NEVER_BACK` is looser to the letter, but not for any host. The excuse needs a process that has never been ready and a version that is undone, and `started` is never reset.
  No read went back on real processes either.
- `ReleaseThreeNightsTest` did change its order of starts in order to pass. The old order asserted that no second canary is drafted, which the manual does not promise. No assertion went.
- Not listed: `Era.stateOf` now finds a catalog's state when several commands were applied in one event, which makes `NOT_UNDONE` apply more often.
  `PlanningTest`, `StagingTest` and `LostVetoTest` only follow new signatures.
