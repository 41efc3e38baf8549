# Rows of very many tags in several tables run a sidecar out of heap

- **Found by** a developer, with nodes that are sized by the manual.
- **How it showed:** A sidecar with 127 tables and 286 MB of heap exited when eight of them each took a row of 400,000 tags. That was one run. Rows of one 4 MiB value had held, also through a restart.
- **Cause:** Not traced. Each table's dictionary of names is a suspect. The sidecar's size made no allowance for the rows.
- **Fix:** None yet.
- **Test:** `SizedNodesNightsTest` sends such rows, and is expected to fail. It runs only with `-Dsoak=true`, and has not yet been run that far.
