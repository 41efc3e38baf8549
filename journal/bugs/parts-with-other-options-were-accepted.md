# Parts with other options were accepted

**Found by:** An independent test with other people's tools.

**How it showed:** One of two commands lacked `--expires-column`. Both exited with 0, and half of the tags never expired.

**Cause:** The options for reading files never reached the origin.

**Fix:** Each part sends them as `reading`, and `Party` refuses one that contradicts another.

**Test:** `PartsAgreeTest`.
