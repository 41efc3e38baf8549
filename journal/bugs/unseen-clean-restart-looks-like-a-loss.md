# A broker's clean restart that no connector saw refuses a build, or stops the connector

**Found by:** The project's own records, and then on real processes an independent test of connectors.

**How it shows:** The broker restarts cleanly while no connector runs. A later stamp with bare offsets gets `offset_reused`. If all the partition's saved records had expired, the connector also exits and asks where to start.

**Cause:** Kafka raises the leader epoch at any restart, and keeps no record of whether the log's tail survived.

**Why it stays open:** Each has a twin that needs the other answer.

- For the build, the twin is a power cut that lost offsets 5 to 9 after the job had read them, with five other records in their place. The connector sees epoch 1 begin at offset 5 in both, and the stamps are the same.
- For the connector, the twin lost the saved offsets 3 and 4, and the two records that replaced them expired unread. In both, the log begins at 5 in epoch 1, and Kafka gives 5 for the end of epoch 0.

So both are refused, and nothing is lost. This was reasoned, and no fix was built.

**What changed:** The manual's stamp gives `leader_epochs`, with which the right build passes. The connector's message names the answer for a clean restart.

**Test:** `clean-broker-restart-refuses-a-right-build.py` and `connector-stops-over-a-loss-that-never-happened.py` are expected to fail.
