# An erasure in all tables

| Old test | New test | Why it is as strict |
|---|---|---|
| `TableCommandsTest` required `write --all-tables` to leave an unused `default` empty, so that `check` would not wait for its first build | It requires the erasure there, and `check` to say OK all the same. `LoneOriginTablesTest` requires the key to stay out of that first build | The old one asserted the bug: the first build brought the key back. Its purpose is now checked directly |
| Another of its cases, on the same origin, required the head of `default` to be 0 | It requires the head not to move | The erasure may come first |

A second reading found both as strict. The first asserts more, and the second still shows that no write reaches `default`.
