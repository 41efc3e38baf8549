# A killed reload left the whole table in the temporary folder

**Found by** an independent test of `follow`, by reading.

**How it showed.** The file was deleted only when the reload or the JVM ended in order. It could hold rows long after their erasure.

**Cause.** The table waited in a named temporary file.

**Fix.** The file is deleted as soon as it is opened, and is used through `/proc/self/fd`.

**Test.** `ReloadTest.theTableIsInNoFolderWhileItIsCopied`. Without the fix that fails.

**Cost.** `du` does not show the space that it takes. Files that release 0.2.0 left, `tidemark-follow-*.jsonl`, are the operator's to delete.
