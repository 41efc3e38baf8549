# A large write that arrived slowly was refused at every try

**Found by:** An independent attempt to break the [line for large writes](large-writes-starved-an-origin-with-many-writers.md), by reading.

**How it showed:** A write of 2 MB took 6 s to upload, while bursts of others filled the line for a moment every 4 s. Six tries of six got 429, though half of the fast writes were saved.

**Cause:** The line was checked before each piece of the body, so it had to have room throughout the upload.

**Fix:** A body is judged once as it starts to arrive, and then when it is whole, however long it took. The same script saves five tries of six.

**Test:** `WriteIntakeTest.largeWritesGoOneAfterAnother…` checks a body that was let in before the line filled.

**Cost:** Such a body stays in the port's memory until it is whole, even if it is refused then.
