# One queue for all tests

## The problem

`.ci/run` took 36 minutes on 32 cores, which were mostly idle. Maven starts a module only when the tests of those before it have passed,
and gave each four JVMs. Error Prone ran on that same chain. The long stories, the audit, the known issues and the release followed in turn.

The tests are about 5,500 s of one JVM's time, and as much processor time. So 32 cores cannot do them in under 3 minutes, and the longest single test,
`RestoreNightsTest`, takes 5.

## Options

| Option | Result |
|---|---|
| More Surefire forks | Not tried: the chain of modules stays, and `KafkaNightsTest` alone holds one fork for 10 minutes |
| JUnit's parallel methods in one JVM | Not tried: tests replace standard output, fill the heap and count threads |
| One queue of JVMs over all modules, with long classes split by method | 449 s for all tests with the long stories, on 18 lanes of a busy machine, with guessed times. Chosen |

`suite` builds the queue from `times.tsv`. A class of over a minute is cut into parts, each of which takes every n-th method. Classes under 10 s share a JVM, six at a time.
The times decide only the order and the cuts, so a stale file costs time and never a test. A JVM that ends without the worker's own exit code is a failure.

Each job is a session of its own. Linux then shares the cores by job rather than by thread, so a simulator on eight threads does not starve a cluster that waits on timeouts.
JVMs are short-lived, so the 675 slots of `Ports` were enough, against our guess.

Lint and the release build in copies of the sources, as a build replaces the jars that running tests use. The audit has six cores to itself.

## The same tests

At the commit that brought the queue, Surefire in JUnit's dry-run mode listed 1,628 methods in 271 classes, long stories included. The queue ran every one.
Its other results were those of parameterized methods, which a dry run does not expand, and the Ratis experiment's tests. Maven skips those unless asked, and now the queue does too.

```sh
mvn -Djunit.platform.execution.dryRun.enabled=true verify   # */target/surefire-reports
bin/test --long                                             # out/tests/results.tsv
```

## What went wrong

- Lint became the longest step, at 537 s on a busy machine. We blamed Maven's quick compiler, but the optimising one took as long there: it was short of cores.
- `WarehouseNightsTest` once timed out at a load of 130, with its connectors 9% behind. It kills each within 4 s of its start, so starved ones save little. We take that for the cause, and went from three lanes for four cores to five for eight.
- The audit caught a host that was ready 20 s out of date after a blackout. Its relay had restarted too, and held no more. Now a host is ready early only once it knows its staleness, which such a relay cannot tell it.
- `-Dlong=true` meant two things, so it could not go to every JVM. The larger numbers of seeds are now `-Dsoak=true`.
- `BadNightsTest` once counted two subscribers that were not its own. One of its stories closes its subscribers after their cluster, and another JVM can take the freed ports at once. A test's JVM now keeps its clusters' ports until it ends.
- The first failure that came and went was no race, but [a rare seed](changed-tests/row-hash-order.md).

**Tried, and taken back:** running simulations at a low priority, so that tests on the real clock would have more. On a loaded machine they got 20 to 40% of a core, and held half the lanes for up to eight minutes.
