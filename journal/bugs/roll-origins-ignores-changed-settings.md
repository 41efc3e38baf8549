# `roll-origins` exited with 0 and applied no changed setting

**Found by:** An independent test of the Kubernetes files.

**How it showed:** After a change to the ConfigMap, all three origins kept the old setting.

**Cause:** The script compared only templates, and a ConfigMap is no part of one.

**Fix:** It first writes a hash of the ConfigMaps into the template. Kustomize's `configMapGenerator` would do that too, but it renames the map, so a setting of the origins would restart every relay, agent and bidder.

**Test:** `known-issues/src/test/found/reports/roll-origins-ignores-changed-settings.py`.

**Cost:** The script needs the right to read ConfigMaps and to patch the StatefulSets. Its first run replaces every pod.
