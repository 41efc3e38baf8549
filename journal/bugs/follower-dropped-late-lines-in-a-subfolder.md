# Late lines of a file in a subfolder were dropped

- **Found by** an independent test of the connectors.
- **How it showed:** A producer kept writing to a file that `olddir` had moved. Its lines were lost after a quiet minute, or the follower's restart.
- **Cause:** The file was known only by its descriptor, which was closed as if it had been removed.
- **Fix:** A file stays open while it has a name. A restart looks for its inode in the subfolders, and asks about a longer compressed copy there. Its real time decides whether it is among the four that are kept.
- **Test:** `LayoutsTest`, the two stories on late lines.
