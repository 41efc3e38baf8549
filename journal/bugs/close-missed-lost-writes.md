# `close()` returned normally after the origins had lost its writes

- **Found by** an independent test of the origins.
- **How it showed:** All origins went back to old disks while the writer was idle.
- **Cause:** Only a later write looked for a loss.
- **Fix:** A writer that has been idle asks about its last position as it closes.
- **Test:** `GivenUpWritesTest`.
- **Cost:** One request, for which `close()` waits up to 2 s. If no origin answers, it reports nothing.
