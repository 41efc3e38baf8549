# The faults of remembered writes had no bound

**Found by** reading the code.

**How it showed.** In `ManyWritersTest`, two writers whose writes each had 8,192 parts at fault grew the ledger with every write. Up to 30,000 writers can do so. It was not run on real processes.

**Cause.** A retry gets its first receipt, so the ledger kept the faults of every write that it remembers, as objects.

**Fix.** They are kept encoded, at about 4 bytes each, and share 32 MiB. Past that, the writers with the most forget their oldest writes that had faults. Every member forgets the same ones.

**Tried and dropped.** Nothing.

**Test.** `theWritersWithTheMostFaults…` in `ManyWritersTest`.

**Cost.** A retry of a forgotten write gets `number_too_old` and saves nothing, and a `Writer` says that its outcome is unknown. Writes in JSON never have such faults. No format changed.
