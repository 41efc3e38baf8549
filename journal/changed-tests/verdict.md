# Tests that changed with the one verdict on a version

| Test | Was | Is | Why it is as strict |
|---|---|---|---|
| The simulator's `NOT_UNDONE` | Checked at a switch, unless the host had held that version in any process | Checked at every switch and every start | It only loses an excuse |
| The simulator's `NEVER_BACK` | A table's version never falls | The same, except that a table which has never been ready may leave an undone version | No host can open a view before then. The position still never falls |
| `RolloutTest.theCatalogClosesAVersion…` | Which of versions 2 to 5 `Catalog.opens` admits | The exact states of versions 1 to 5, at the same three moments | `opens` is gone. `VerdictTest` says what each state admits |
| `ServedNoteTest`, two tests of earlier formats | The field `oldestSound` | The states that it stands for | The same bytes are read |
| `ReleaseThreeNightsTest` | Both subscribers start together | The canary of the held build starts first | No assertion changed. It failed when the other reported first, as the leader then rightly drafts that one too. Starting them in that order reproduced the failure |
