# A rate of 0 is refused

A rate of 0 removed a limit, where an operator expects it to stop writes. It is now refused, and `none` removes the limit.

| Test | What changed | As strict? |
|---|---|---|
| `TablesTest`, `TableGrantsTest` | They give `none` where they gave 0 | Yes: the assertions are the same. `RestrictionsTest` covers the refusal |
| `LedgerRoomTest` | `LedgerGate` and `Gate.Build` each have one more argument | Yes |

A second reader finds these as strict.
