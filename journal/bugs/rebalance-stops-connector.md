# A rebalance can stop a connector

**Found by:** An independent test of the Kafka connector.

**How it showed:** With `group.protocol=consumer`, one of five connectors that started together exited with "No current assignment for
partition".

**Cause:** `Connector.locatePaused` finds a revoked partition still among the paused ones, and it is then sought.

**Still open:** No fix was tried.

**Test:** The script `rebalance-stops-connector`, which is expected to fail.
