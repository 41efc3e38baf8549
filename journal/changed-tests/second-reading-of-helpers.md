# Tests' helpers and two scripts, read again

A reader who wrote none of these read `git diff 02abb67c2..93f454c0d`. Each is as strict as before.

| Test | Change | Why it is as strict |
|---|---|---|
| `KnownRowsTest` | It opens a `TestPublication` | That only hands each call to the product. No assertion changed |
| `TestOrigin` | It has table servers, a past and rolled snapshots | With none of those it acts as before. It picks a rollback's chain by the product's own `RolledSnapshot.under`, so only tests of real origins can show a fault there |
| `PipelinesPageTest` | A fifth example, the merge | Each earlier example still runs with its assertions, and the merge's rows are compared whole |
| `OneOrigin` | It keeps its ports bound, so that a successor can have them | Its name, zone and settings are the same. Nothing listens on a kept port, so a caller is still refused |
| The replica tests' `Host` | It shows its disk and checkpoints | It builds them as before |
| `audit/chaos` | A standby, placing, several uploaders, and a longer upgrade | All are off by default, and no check lost a condition. With `--uploaders`, only the first command's exit code is judged |
| `builds-match-their-model.py` | `--placed` and `--parts` | Without them it plays the same stories. With `--parts`, all commands must end alike |

The same reader accepts what adapts the scripts of earlier bug hunts, in `known-issues/earlier`:

| Change | Why it is as strict |
|---|---|
| Two scripts' second versions are too large for the cap, so that no drain rescues the host | Each still requires its host to be on the old version, and the same staleness. One now counts a first lack of room among its three failures, so it asks sooner |
| A rate of `none`, a named table and `--shared` | They only spell a step as this release needs |
| The adapter's `--force` for `origins remove`, its `--shared`, and its repeat after a 202 | Each gives what 0.4.1 did unasked, and no answer is altered |

So is [the audit's rule for starts with no origin](starts-with-no-origin.md).
