# A test waited for a reused process id

- **Found by** a run of CI, in which `SmallBuildsNightsTest` stood still for eleven minutes as it closed its cluster.
- **Cause:** It killed a node that it had stopped long before. `Process.onExit()` goes by the id, and a thread of a running origin had taken that.
- **Fix:** `NodeProcess.close` waits only for a process that is alive. No assertion changed.
