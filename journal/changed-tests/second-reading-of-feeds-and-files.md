# Second reading: feeds and files

A second reader compared each test in [the list](inputs.md) with its former self. Nothing was run.

| Test | Verdict |
|---|---|
| `GivenUpWritesTest`, `UnreliableOrigins` | Stricter: the stand-in now refuses as real origins do, and the log is checked as before |
| `HourlyEditsTest` | As strict. Each guess became a refusal, and then the same rows |
| `LostPartTest`, `KafkaNightsTest`, `PipelinesPageTest`, the rig's job | As strict. Each wants the new refusal or gives what the manual now asks for. That refusal of right jobs is the rule's stated cost |
| `ListColumnsTest` | As strict. The case has moved to `TableColumnsTest` |
| `SeamModelTest` | The rows are checked as before. It accepts the new question from any job that gave no time, so it would not notice a needless one. `HourlyEditsTest` has a case that must not be asked |
| `ExpiringAuditTest.noRightBuildIsRefused` | As many stories of the old kind, but not the same: the odd seeds up to 11 now have the job's deadlines, and even seeds from 12 take their place. Seeds 0 to 11 should stay as they were |

## The arguments that no rule is exact

| Bug | Verdict |
|---|---|
| A change after an erasure, while the connector is stopped | It holds. The two runs differ only in a producer's clock, and both are set aside and listed |
| Aborted records that Kafka has compacted | It holds, if the broker leaves only the marker, as the author saw. The stop loses nothing |
| A clean restart that no connector saw | Both twins hold. Kafka moves an epoch's start up to the log's, so it gives 5 in both |

Each is a refusal that loses nothing by itself, and each rightly stays open.

The changes to followers, to a `Writer`'s doubts and to screening erased keys were read too, and no bug was found. Those to files, builds and credentials were not read.
