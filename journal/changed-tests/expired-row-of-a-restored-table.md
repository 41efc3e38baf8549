# An expired row of a restored table

Commit 5d53f82f changed `ReleaseFourSite.aBackupOfAllTablesIsRestoredWhole`, which restores the backups of 0.4.0 and 0.4.1. It was read by someone who did not write it.

| Before | Now | Judgement |
|---|---|---|
| Once the fixture's tag had expired, the export of a 0.4.0 backup had to lack its row | Both rows must be there, exactly, for either release | The old test was wrong. A restore holds the log's time even if the backup records none, and an export goes by that time |
| `get` had to exit with 1 for the expired row, and otherwise with 0 | It must exit with 0, and print `no such row` or the row's key | Stricter. `get` exits with 0 for an absent row, so the old check could not pass once the tag had expired, and passed for a lost row before. `no such row` does not contain the key |

The branch for an expired tag runs only under `bin/test --ahead`, until the fixtures are old enough.
