# A new image took a second table server down

**Found by:** An independent test of the Kubernetes files, against a real API server.

**How it showed:** With one of six servers down, `kubectl apply` left four ready.

**Cause:** Their StatefulSet had the default rolling update, which ignores the disruption budget. Only the origins' had been mended.

**Fix:** It is `OnDelete`, and `roll-origins` replaces the table servers after the origins.

**Test:** `StatefulSetsTest`, and `known-issues/src/test/found/reports/table-server-rollout-takes-a-second-down.py`.

**Cost:** Table servers no longer restart by themselves after `kubectl apply`.
