# A rebalance stopped a connector

- **Found by** an independent test of the connector.
- **How it showed:** With `group.protocol=consumer`, it exited with "No current assignment for partition".
- **Cause:** After it has reported a partition as revoked, that consumer still lists it until another thread takes it away. The connector located it again, and then sought in it.
- **Fix:** The connector acts only on the partitions that the rebalance callbacks have given it.
- **Test:** The script `rebalance-stops-connector`, as the race needs real processes.
