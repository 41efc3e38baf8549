# Tests whose assertions changed only with a signature

A search of the diff since 5d53f82f for removed assertions found these, beside those that have entries of their own. A second reader compared each. They have the same inputs and expect the same.

| Test | What changed |
|---|---|
| `InvitationTest` | `Catalog.invites` takes a `HeldState`. A new case covers an invitation that gives nothing up |
| `AdoptionTest` | `Adoption.cost` and a host's health have one more argument |
| `KnownRowsTest`, `PublicationTest` | `Publication.finish` has one more argument |
| `CompactRowTest` | `loadedAs` takes the groups, and is given all |
