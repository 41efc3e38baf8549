# A drained host that was cut off had no table until `--behind-after` had passed

- **Found by** an independent test of drains.
- **How it showed:** With `--behind-after 10m`, a host dropped its rows for a rollback, lost its origin before it had the log, and refused reads though it had a checkpoint.
- **Cause:** It goes back to its checkpoint only when it hears no origin, and judged that by the lag at which it reports `behind`. By the same test, a host that was cut off could give up its checkpoint to make room.
- **Fix:** Both go by 5 s of silence, as a permit does (`ReplicaParts.hearsOrigins`).
- **Not taken:** The same 5 s wherever a recent tick is asked for. A host on a path that always lags by more could then never switch versions, whatever it was set to.
- **Test:** `WayBackTest.aHostThatIsCutOffWithoutARollbacksLog…`, and the script `drained-host-waits-out-behind-after-with-no-table`. Giving up the checkpoint has no test of its own.
- **Cost:** None at the default.
