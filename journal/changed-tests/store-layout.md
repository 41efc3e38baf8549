# Tests changed with the store's layout

| Test | Before | Now | Why it is as strict |
|---|---|---|---|
| `RotTest`, any rotted byte | Rotted a slot, an image or a page, and assumed that every shard has an index | Also rots a bucket: one time in four, or when the index is empty | The demands after each round are the same, and cover one more place |
| `TableModelTest` | Values of up to 200 bytes | Half of the histories have values of up to 40 | The same checks, now also on shards that are mostly buckets |
| `CompactRowTest` | Rows without deadlines | A third of the rows have some | The same checks, on more rows |
