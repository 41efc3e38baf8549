# A follower skipped a file that was refilled with the same bytes

**Found by:** The project's own tests, and then on real processes an independent test of writers.

**How it showed:** While the follower was down, its file was archived elsewhere and truncated, and got five more lines that were spelled like the first five. Those were never saved.

**Cause:** The follower knew a file by its inode and bytes, and passed over its time.

**Fix:** `Rotation.wasRewritten` asks if the file has a newer time and exactly the saved bytes. It compares with the saved offset and not the recorded size, since the size is read after the time, and an append between the two would look like a refill after a crash.
A refill that has also grown past the saved bytes still looks just like an append. `UnseenRotationTest.aCopyInAnUnrelatedFolder…` is expected to fail.

**Test:** `UnseenRotationTest.aFileThatIsRefilledWithTheSavedBytesIsAQuestion` and `oneThatWasOnlyTouched…`.

**Cost:** A question after `touch`, which `--resume` answers.
