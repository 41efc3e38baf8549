# A second reading of the storm, the builder and the table servers' tests

A reader who wrote none of these compared each with its earlier forms, up to 02abb67c.

| Test | Verdict |
|---|---|
| `Storm` | As strict for stuck disks, and for elections that nobody wins. One case now has five minutes instead of 30 s: leaders that follow each other, each getting an entry onto a majority's disks without committing it. Nothing is proposed during that wait, so a disk that moves has a backlog, and a finite one |
| `SubscriberBuilderTest` | As strict. The same two values are refused, and only the range in the message changed |
| `WriterNamesTest` | As strict about names. Its wait shows that a new cluster saves writes with no writer's name for a moment before it is ready |
| `PlacedTableTest` | Stricter. The five refusals that went are of builds, rollbacks and restores, which it now runs, comparing every row |
| `FileFollowerTest` | It passes one more argument, and asserts the same |

The other entries since 5d53f82f have their second readings, and no other test changed after those.
