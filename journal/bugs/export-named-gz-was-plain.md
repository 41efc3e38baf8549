# `export -o x.gz` was not compressed

- **Found by** an independent test of the commands.
- **How it showed:** The file was plain text.
- **Cause:** The name was ignored.
- **Fix:** `export` and `log` compress by the endings that `publish` reads.
- **Test:** `PublishCommandTest.anExportIsCompressedAsItsNameSays`.
