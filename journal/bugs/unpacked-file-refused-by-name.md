# An unpacked file that was still named `.gz` was refused

**Found by:** An independent test of the clients and connectors.

**How it showed:** It was reported as damaged.

**Cause:** Where the first bytes showed no compression, the name decided.

**Fix:** The first bytes decide, unless the file has fewer than four.

**Test:** `OtherToolsFilesTest.aFileThatWasUnpacked…`. It failed without the fix. The script that showed the bug holds now.

**Cost:** A packed file whose first bytes are damaged is refused as bad text.
