# Tests changed for draining

No assertion, limit or seed changed.

| Test | Change | Why |
|---|---|---|
| `replica`'s `Host`, under `WayBackTest` and others | Gives any permit that is asked for, within 100 ms | It has no origins, and a host no longer drops its rows without one |
| The simulator's subscribers | Give 2 s of notice, in place of the random wait | The default of 10 s would only lengthen the stories |
| `RowSplicerTest` | Its longest run of changes is a field, still 5 in the old test. A new test uses 60 | A hot row in a replay takes a new path |

A second reader finds these as strict. That no host drains without a permit is left to `DrainStoriesTest` and the record check.
