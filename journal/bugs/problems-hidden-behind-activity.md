# A node's problems reached neither `check`, `status` nor the alerts

**Found by** an independent test of the ports and of `check`. A test of the stream found the metric too.

**How it showed.** During a held rollout `check` said OK over a full disk. A broken disk left `disk_problem` at 0 and raised no alert. `status --worst 1` listed a healthy node in place of the one at fault.

**Cause.** Progress and problems shared one string, so `check` had to ignore that of any busy node. The metric asked one part of the node, and the order of the worst asked none.

**Fix.** `Health` has a list of problems, each of a kind, apart from its activity. The verdict, the order, the dashboard and the metrics read that list. `TidemarkNodeProblem` needs only the origins to be scraped, and `TidemarkCheckFails` covers any warning that has no rule of its own.

**Test.** `FleetStatusTest.aProblemShows…` and `alerts-test.yaml`.

**Cost.** The stream's wire format is 3, and a report is one byte longer. In `reason`, problems now come before the activity.
