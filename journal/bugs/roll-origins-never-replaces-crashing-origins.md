# `roll-origins` waited for ever when all origins crashed

**Found by:** An independent test of the Kubernetes files.

**How it showed:** The origins had outgrown their memory limit. The higher limit was applied, and the script neither replaced a pod nor ended.

**Cause:** The budget refuses to evict unready pods while too few are ready, and the script retried.

**Fix:** After 30 s with no pod ready it fails, and says which pods to delete. While some are ready it says so each minute. The policy `AlwaysAllow` was rejected: it would let a node's drain evict an origin that is unready but still votes.

**Test:** `known-issues/src/test/found/reports/roll-origins-never-replaces-crashing-origins.py`.

**Cost:** None.
