# Damage to a shared file's label was never repaired

- **Found by** an independent test of attached readers.
- **How it showed:** After one flipped bit no reader could attach, while the agent was live.
- **Cause:** The scrub left the label out.
- **Fix:** The writer compares it with its own copy once a second.
- **Test:** `SharedTableTest.aDamagedLabelIsWrittenAnew`.
