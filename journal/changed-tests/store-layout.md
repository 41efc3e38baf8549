# Tests changed with the store's layout

| Test | Before | Now | Why it is as strict |
|---|---|---|---|
| `RotTest`, any rotted byte | Rotted a slot, an image or a page, and assumed that every shard has an index | Also rots a bucket: one time in four, or when the index is empty | The demands after each round are the same, and cover one more place |
| `TableModelTest` | Values of up to 200 bytes | Half of the histories have values of up to 40 | The same checks, now also on shards that are mostly buckets |
| `CompactRowTest` | Rows without deadlines | A third of the rows have some | The same checks, on more rows |
| `AdmissionStoriesTest`, less text takes too much memory | 60,000 rows of 11 bytes replace 1.2 MB of text, under a cap of 1.8 MB | 24,000 rows of 48 bytes | The story needs less text that does not fit. In buckets the old rows take 1.3 MB, so the host rightly loaded them in its table's place. The new ones are 1.15 MB of text, too few to a shard for buckets, and take over 2 MB. The demands are the same, and the margin over the cap is smaller |

## A second reading

The first three kept their assertions but were weaker, as the new cases took the place of old ones in the same number of rounds. They now come on top:

| Test | Old cases that were left | Now |
|---|---|---|
| `RotTest` | About three quarters, or fewer | It goes on until 1,500 rounds have rotted something other than a bucket |
| `TableModelTest` | Half | 80 histories, for 40 |
| `CompactRowTest` | Two thirds | 2,250 rounds, for 1,500 |

`AdmissionStoriesTest` has another workload, and is as strict. Its text is still less than the old table's, the host must still report its cap, and it must be ready after every event.
