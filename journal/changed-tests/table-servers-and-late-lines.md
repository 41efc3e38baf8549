# Tests that changed with table servers, and with late lines

Each was read by someone who did not write the change. All are as strict.

| Test | Change | Why it is as strict |
|---|---|---|
| `TlsTest` | Its tables of who may call which plane, and use which route, gained the role `table-server` and the plane `ROWS` | Every earlier pair keeps its answer. Only a table server may call the new plane |
| `OriginTablesTest` | It reads the loaded versions from `figures()` | It expects the same versions. Two tables of one version now fail it too |
| The simulator's `OriginHost` | It frees a crashed origin's memory through `rows()`, and its loop has a file of its own | No check or fault changed |
| `LateLinesTest` | It no longer skips a subfolder where files have no times of birth | It runs more cases |
| `LateLinesTest`, for a compressor that keeps no time | The new time comes from the story's clock, and not the machine's | That is still later than every file of the story |

`PlacedTableTest` expected a placed table to refuse builds and `--await-restore`. It takes both now, so the test publishes, rolls back, restores and follows instead, and compares the rows.
It still expects a restore into a table with data to be refused.

A second reader agrees: only the refusals of what now works are gone.
