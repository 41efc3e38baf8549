# A drop during an upload kept its rows open for ten minutes

- **Found by** an independent test of the operator's tools.
- **How it showed:** The deleted spill stayed open.
- **Cause:** The cancelled upload was kept for a retry just after the drop had cleared those.
- **Fix:** Nothing is kept after the drop.
- **Test:** `InterruptedTest.anUploadThatADropCutShortIsNotKept`.
