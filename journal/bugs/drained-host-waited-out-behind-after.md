# A drained host that was cut off had no table until `--behind-after` had passed

- **Found by** an independent test of drains.
- **How it showed:** With `--behind-after 10m`, a host dropped its rows for a rollback, lost its origin before it had the log, and refused reads though it had a checkpoint.
- **Cause:** It goes back to its checkpoint only when it hears no origin, and judged that by the lag at which it reports `behind`. By the same test, a host that was cut off could give up its checkpoint to make room.
- **Fix:** Both go by 5 s of silence, as a permit does (`ReplicaParts.hearsOrigins`).
- **A second cause:** The script still failed after that, as on our one run of the unmended code, with "could not write a checkpoint". The try beside the table had ended that checkpoint's scan for lack of memory. That counted as a full disk, so the host let go of the log since its last checkpoint, and had no way back. Now the first such failure, and any in a drain, keeps the log.
- **Not taken:** The same 5 s wherever a recent tick is asked for. A host on a path that always lags by more could then never switch versions, whatever it was set to.
- **Test:** `WayBackTest.aHostThatIsCutOffWithoutARollbacksLog…`, `WayBackTest.aCheckpointThatOnceLosesItsScan…`, and the script `drained-host-waits-out-behind-after-with-no-table`. Giving up the checkpoint has no test of its own.
- **Cost:** After such a failure, the disk keeps some ten seconds more of log.
