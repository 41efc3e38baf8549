# The audit on table servers

Most of [the audit's](../audit/README.md) scenarios had never been played with `--placed`, and `erasure` had failed. These are all the runs since, each on 8 or 9 cores of a busy machine.
A scenario was played again only after its failure was traced and the cause removed, and then with the same seed.

| Scenario | Mode | Seed | Commit | Result |
|---|---|---|---|---|
| `mixed` | placed | 752 | 321985e39 | Failed: too few cores |
| `disks` | placed | 799 | 321985e39 | Passed |
| `restore` | placed | 241 | 321985e39 | Passed |
| `power` | placed, with the quick compiler only | 945 | 321985e39 | Passed |
| `tables` | placed | 651 | 321985e39 | Failed: too few cores |
| `erasure` | placed | 14 | 3f834dc19, before its last rebase | Passed |
| `short-log` | placed | 716 | 3f834dc19, before its last rebase | Passed |
| `members` | placed | 199 | 3f834dc19, before its last rebase | Passed |
| `no-origins` | placed | 875 | 3f834dc19, before its last rebase | Failed: a check was wrong. Its record passes now |
| `vetoes` | placed | 949 | 3f834dc19, before its last rebase | Passed |
| `watched` | placed | 62 | 3f834dc19, before its last rebase | Failed: too few cores |
| `origins` | placed | 561 | 3f834dc19, before its last rebase | Passed |
| `five` | placed | 882 | 3f834dc19, before its last rebase | Passed |
| `members-short-log` | placed | 116 | 889cdb677 | Passed |
| `no-relays` | placed | 154 | 889cdb677 | Passed |
| `watched` | placed | 62 | 889cdb677 | Failed: the model was wrong. Its record passes now |
| `sick` | placed | 738 | 889cdb677 | Passed |
| `regions` | placed | 224 | 889cdb677 | Failed: a fault in the product |
| `tables` | placed | 651 | 10a0a5ae1 | Failed: the model was wrong. Its record passes now |
| `regions` | placed | 224 | 6394b2116 | Passed |
| `regions-mixed` | placed | 675 | 6394b2116 | Passed |
| `calm` | placed | 404 | c861746e5 | Passed |
| `mixed` | placed | 752 | c861746e5 | Passed |
| `slow-bulk` | placed | 469 | c861746e5 | Passed |
| `origin-reads` | placed | 164 | c861746e5 | Passed |
| `deploy` | placed | 848 | c861746e5 | Passed |
| `odd-rows` | placed | 883 | c861746e5 | Passed |
| `stand-ins` | plain | 912 | c861746e5 | Passed |
| `kafka` | plain | 561 | c861746e5 | Passed |
| `upgrade-rolling` | from 0.4.1 | 337 | c861746e5 | Failed: the audit's client was wrong |
| `no-relays` | plain | 262 | c861746e5 | Passed |
| `upgrade-rolling` | from 0.4.1 | 337 | c861746e5, with the audit of f265e2e79 | Passed |
| `tables` | placed | 7 | 15f977122 | Passed |
| `watched` | placed | 7 | 15f977122 | Passed |
| `no-origins` | placed | 7 | 15f977122 | Passed |
| `tables-hosts` | placed | 7 | 15f977122 | Passed |
| `tables-chains` | placed | 7 | 15f977122 | Passed |

`--placed` cannot apply to the upgrades, `in-place` and `side-by-side`, whose old release has no table servers, or to `kafka` and `rerun`, which have clusters of their own.
**Not played placed:** `relays`, `members-calm`, `regions-members`, `stand-ins`, `tables-clocks`, `tables-calm`, `tables-alone`, `tables-uplinks`, `tables-regions`, `watched-calm`, `watched-hosts`, `watched-leaders`, `watched-vetoes`, `watched-short-log`, `watched-caps`, `watched-power`, `watched-rot`, `watched-alone`, `watched-regions`, `regions-calm`.
**Not played plain:** all but the four above.

## The failures

| Run | What the record showed | Cause |
|---|---|---|
| `erasure`, earlier | A feed's change never showed | It was set aside, rightly: [the model lacked that rule](changed-tests/backlogs-in-the-audit.md). Writing it down showed [a fault in the product](bugs/lagging-origin-took-a-feed-for-a-backlog.md) |
| `mixed`, `tables` | Publishes of a few thousand rows ran out of their 30 s, with every step many times slower than usual. No answer was wrong | Two runs and a compiler shared the 9 cores, which were full. Half of a run's processor time goes to compiling in its 14 JVMs |
| `watched`, first | A restarted server was not ready in 60 s. It was still taking up the versions that kept coming | It shared the cores with a compiler. With four tables a server has 48 parts, each with a stream of its own. That the cores were the cause is likely, and not proved |
| `no-origins` | Hosts became ready 8 s out of date | [The check lacked an exception that the guarantee has](changed-tests/starts-with-no-origin.md) |
| `watched`, second; `tables`, second | One counter that a build had left out | [The model lacked the job's time](changed-tests/jobs-time-in-the-audit.md), and our first mend of that went too far |
| `regions` | 1.7 copies of the first table entered a region, where 1.5 are allowed | While a table was being placed, a server fetched from all origins at once, near or far. It now asks those of its own region, and others only if they fail or there are none |
| `upgrade-rolling` | A rollback before the upgrade had no answer that the pipeline took | The audit asked 0.4.1 for a ticket, which it does not have, and so took the finished rollback for a failure. It now asks an earlier release directly. No check changed |

In that run of `regions`, two publishes also ran out of their 30 s when a region was killed. The times fit the command's wait of 15 s for the origin that took the build to come back. Each succeeded when it was run again.
