# Tests that changed when the log began to hold `made`

| Test | Change | Why it is as strict |
|---|---|---|
| `ResentIncrementsTest` | Events give their time by `madeAt`, and sites have `release-5`. Half of the stories with one partition mix lifetimes | The expected counts come from the same model. Each kind of story also runs without the feature |
| `ResentIncrementsTest.anIncrementWithAShorterLifetime…` | No longer expected to fail | |
| `AdvanceTest` | Reads the time by `Made.of`. It no longer expects `made` to be refused without an offset | Any writer may now give it |

## Second reading

The replacements are as strict, with one gap. The stories with several partitions used to run without `release-5`, and then ran only with it.
No story had two named writers, or a window that `set_tags` opened, and on real processes both poured an old day into the present one.
