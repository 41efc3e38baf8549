# A second reading of the tests that the work on table servers changed

A second reader compared [each change](table-servers.md) with the test before it. None is weaker. Nothing was run for this.

| Test | Verdict |
|---|---|
| `TestServers` | Stricter. A share now lacks the other groups' changes, as a real server does, and no assertion changed |
| `TlsTest.eachRoleHasOnlyItsPermissionsOverHttp` | As strict. It compares each role's whole list, and only the three roles that hold `SERVE` gained it |
| `MessagesTest` | As strict. Every case stays, and a report is tried with and without the new field. `Find` and `Stands` are tried only with their new flags set |
| The stand-in logs of `MemoryLog`, `RetentionEdgeTest`, `KeyIndexTest` and `OffsetSearchTest` | Not listed there. They only implement `timeAt`, which lost its default |

One gap was found by reading. `Readiness` takes a server for a newcomer only if it starts with no part. A replacement with room for some of the missing parts joins those and stays unready, but is excused from the rest once it restarts.
`aReplacementThatIsTooSmallIsNeverReady` gives its server room for none, and never restarts it.
