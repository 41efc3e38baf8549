# Following a link lost the lines of its copies

- **Found by** an independent test of the connectors.
- **How it showed:** The link's target was copied and truncated in its own folder. 200 of 1,300 lines were saved.
- **Cause:** Only the link's folder and name were listed and watched.
- **Fix:** Every path that the link leads through is listed and watched, under its own name.
- **Test:** `LayoutsTest.aCopyBesideALinksTargetIsRead`.
